#include "base/net/fork_join_pool.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr size_t batch_size = 8;
/// For socket writes, this is about 1 ms of work, against some 30 us for waking a thread.
constexpr size_t min_task_count_per_thread = 96;

}  // namespace

void ForkJoinPool::run_tasks(size_t count, const Task& task) {
  const size_t thread_count = std::min(thread_count_, count / min_task_count_per_thread);
  if (thread_count <= 1) {
    for (size_t index = 0; index < count; ++index) task(index, 0);
    return;
  }
  while (workers_.size() + 1 < thread_count) {
    workers_.emplace_back(
        [this, index = workers_.size() + 1](const std::stop_token& stop) { run_worker(stop, index); });
  }
  const CoreClaim worker_cores(priority_, thread_count - 1);
  std::unique_lock lock(mutex_);
  task_ = &task;
  task_count_ = count;
  next_index_ = 0;
  free_slot_count_ = thread_count - 1;
  lock.unlock();
  for (size_t index = 1; index < thread_count; ++index) work_available_.notify_one();
  run_batches(0);
  lock.lock();
  free_slot_count_ = 0;
  workers_finished_.wait(lock, [this] { return active_worker_count_ == 0; });
}

void ForkJoinPool::run_worker(const std::stop_token& stop, size_t thread_index) {
  std::unique_lock lock(mutex_);
  while (work_available_.wait(lock, stop, [this] { return free_slot_count_ != 0; })) {
    --free_slot_count_;
    ++active_worker_count_;
    lock.unlock();
    run_batches(thread_index);
    lock.lock();
    free_slot_count_ = 0;
    if (--active_worker_count_ == 0) workers_finished_.notify_one();
  }
}

void ForkJoinPool::run_batches(size_t thread_index) {
  for (size_t first = 0; (first = next_index_.fetch_add(batch_size)) < task_count_;) {
    for (size_t index = first; index < std::min(first + batch_size, task_count_); ++index)
      (*task_)(index, thread_index);
  }
}

}  // namespace tracksplit
