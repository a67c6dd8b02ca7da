#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace tracksplit::storage {

/// Runs `body` on a new thread that receives no signals. An exception from it terminates the process: after a
/// failed write or sync the content of the file is unknown, so only recovery can continue safely.
std::jthread start_disk_thread(const char* name, std::function<void()> body);

/// Runs tasks in order on a disk thread. Destroying it discards the tasks that have not started.
class DiskTaskQueue {
 public:
  explicit DiskTaskQueue(const char* thread_name);
  ~DiskTaskQueue();

  void post(std::function<void()> task);

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace tracksplit::storage
