#pragma once

#include <pthread.h>

#include <thread>

#include "net/event_loop.h"

namespace tracksplit {

/// Runs `loop` on a thread of its own until it is destroyed. Declare it after everything that the loop uses.
class LoopThread {
 public:
  /// For a loop that judges no peer's silence, and so need not wake up while it is idle.
  static EventLoopOptions get_loop_options() { return {.max_wait_time = 10s}; }

  /// `name` is a literal of at most 15 characters.
  LoopThread(EventLoop& loop, const char* name)
      : thread_([&loop, name](const std::stop_token& token) {
          pthread_setname_np(pthread_self(), name);
          const std::stop_callback on_stop(token, [&loop] { loop.stop(); });
          loop.run();
        }) {}

 private:
  std::jthread thread_;
};

}  // namespace tracksplit
