#pragma once

#include <pthread.h>
#include <sys/resource.h>

#include <thread>

#include "base/net/event_loop.h"

namespace tracksplit {

/// Runs `loop` on a background thread until it is destroyed. Declare it after everything that the loop uses.
class LoopThread {
 public:
  /// For a loop that detects no peer failures, and so need not wake up while it is idle.
  static EventLoopOptions get_loop_options() {
    return {.priority = CorePriority::background, .max_wait_time = 10s};
  }

  static void lower_thread_priority() {
    // On Linux this affects the calling thread alone.
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment);
  }

  /// `name` is a literal of at most 15 characters.
  LoopThread(EventLoop& loop, const char* name)
      : thread_([&loop, name](const std::stop_token& token) {
          pthread_setname_np(pthread_self(), name);
          lower_thread_priority();
          const std::stop_callback on_stop(token, [&loop] { loop.stop(); });
          loop.run();
        }) {}

 private:
  /// Lets a waking foreground thread run, and claim its core, sooner (journal/edge-threads.md).
  static constexpr int nice_increment = 5;

  std::jthread thread_;
};

}  // namespace tracksplit
