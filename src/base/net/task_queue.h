#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/net/socket.h"

namespace tracksplit {

/// Passes tasks from any thread to the thread that polls get_descriptor().
class TaskQueue {
 public:
  TaskQueue();

  int get_descriptor() const { return event_.get(); }
  void post(std::function<void()> task);
  /// Runs the tasks that were posted before this call.
  void run_tasks();
  void discard_tasks() { take_tasks(); }

 private:
  std::vector<std::function<void()>> take_tasks();

  UniqueDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace tracksplit
