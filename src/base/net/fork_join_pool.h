#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/net/core_claim.h"

namespace tracksplit {

/// Spreads the iterations of a loop over several threads, the caller included. Threads take small batches in
/// index order, so one that starts late or is preempted delays little.
class ForkJoinPool {
 public:
  /// `thread_index` is below the thread count, and no two concurrent calls have the same.
  using Task = std::function<void(size_t index, size_t thread_index)>;

  /// `thread_count` includes the caller. The other threads start on first use.
  explicit ForkJoinPool(size_t thread_count, CorePriority priority = CorePriority::none)
      : thread_count_(thread_count), priority_(priority) {}

  /// Calls `task` once for each index below `count`, and returns when all calls have. `task` must not throw.
  void run_tasks(size_t count, const Task& task);
  size_t get_thread_count() const { return thread_count_; }

 private:
  void run_worker(const std::stop_token& stop, size_t thread_index);
  void run_batches(size_t thread_index);

  const size_t thread_count_;
  const CorePriority priority_;
  const Task* task_ = nullptr;
  size_t task_count_ = 0;
  std::atomic<size_t> next_index_ = 0;

  std::mutex mutex_;
  std::condition_variable_any work_available_;
  std::condition_variable workers_finished_;
  /// How many more workers may join the current run.
  size_t free_slot_count_ = 0;
  size_t active_worker_count_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace tracksplit
