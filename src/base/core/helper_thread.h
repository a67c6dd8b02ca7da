#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>

namespace tracksplit {

/// Starts a thread that blocks all signals, so that it takes none that an event loop expects.
template <class Body>
std::jthread start_helper_thread(Body body) {
  // The new thread inherits the mask, which leaves no moment at which it could take a signal.
  sigset_t all_signals;
  sigset_t caller_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  std::jthread thread(std::move(body));
  pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr);
  return thread;
}

}  // namespace tracksplit
