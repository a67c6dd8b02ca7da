#include "roles/processor/thread_pool.h"

#include <pthread.h>

#include <boost/container/small_vector.hpp>

#include "base/core/check.h"
#include "base/core/load_level.h"

namespace tracksplit {
namespace {

/// A worker takes this much work at once. It is also the longest that a task waits while a thread is idle.
constexpr Duration max_batch_cost = 500us;
constexpr Duration max_inline_task_cost = 200us;
/// Smaller batches split up among the mergers, and then share too few writes to justify their delay.
constexpr uint32_t min_completion_batch_size = 12;

Duration get_limited_cost(const Task& task) { return std::clamp(task.cost, 1us, max_batch_cost); }

}  // namespace

ThreadPool::ThreadPool(Runtime& runtime, ThreadPoolOptions options)
    : runtime_(runtime),
      options_(options),
      completion_pacer_(options.busy_completion_interval, min_completion_batch_size, runtime.now()),
      completion_interval_(options.completion_interval),
      hand_over_timer_(runtime.create_timer([this] { hand_over_submitted_tasks(); })),
      collect_timer_(runtime.create_timer([this] { collect_finished_tasks(); })),
      responsive_worker_count_(options.thread_count),
      meter_(runtime.now(), options.thread_count) {
  TRACKSPLIT_CHECK(options.thread_count > 0 && options.completion_interval > 0us);
  try {
    for (uint32_t index = 0; index < options.thread_count; ++index) {
      Worker& worker = workers_.emplace_back();
      worker.thread = std::thread([this, &worker] { run_worker(worker); });
    }
  } catch (...) {
    stop_workers();
    throw;
  }
}

ThreadPool::~ThreadPool() { stop_workers(); }

void ThreadPool::stop_workers() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) {
    worker.wake_signal.notify_one();
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void ThreadPool::submit(std::unique_ptr<Task> task) {
  if (submitted_tasks_.empty()) hand_over_timer_->start_at(runtime_.now());
  submitted_tasks_.push_back(std::move(task));
}

float ThreadPool::measure_utilization() {
  const std::lock_guard lock(mutex_);
  return meter_.measure_utilization(runtime_.now());
}

void ThreadPool::hand_over_submitted_tasks() {
  completion_pacer_.add_events(runtime_.now(), submitted_tasks_.size());
  completion_interval_.store(std::max(options_.completion_interval, completion_pacer_.get_interval()),
                             std::memory_order_relaxed);
  std::unique_lock lock(mutex_);
  const bool allows_inline = run_queue_.empty() && !is_loop_busy(runtime_.get_utilization());
  Duration inline_budget = allows_inline ? options_.inline_budget : 0us;
  for (auto& task : submitted_tasks_) {
    const Duration cost = std::max(task->cost, 1us);
    if (cost <= std::min(inline_budget, max_inline_task_cost)) {
      inline_budget -= cost;
      inline_batch_.push_back({.task = std::move(task)});
      continue;
    }
    queued_cost_ += get_limited_cost(*task);
    run_queue_.push(std::move(task));
  }
  wake_workers_and_unlock(lock);
  submitted_tasks_.clear();
  if (!inline_batch_.empty()) run_inline_batch();
}

void ThreadPool::run_inline_batch() {
  const std::chrono::nanoseconds busy_time = run_batch(inline_batch_);
  for (auto& [due_time, task] : inline_batch_) delay_queue_.push(due_time, std::move(task));
  inline_batch_.clear();
  schedule_collection(busy_time);
}

void ThreadPool::collect_finished_tasks() {
  std::unique_lock lock(mutex_);
  collected_tasks_.swap(finished_tasks_);
  earliest_finished_due_time_ = Instant::max();
  // The end of this function sees whatever finishes meanwhile.
  next_collect_time_ = Instant::min();
  lock.unlock();

  for (auto& [due_time, task] : collected_tasks_) delay_queue_.push(due_time, std::move(task));
  collected_tasks_.clear();
  delay_queue_.complete_due_tasks(runtime_.now());
  schedule_collection(0ns);
}

void ThreadPool::schedule_collection(std::chrono::nanoseconds busy_time) {
  std::unique_lock lock(mutex_);
  meter_.add_busy_time(busy_time);
  const Instant next_time = std::min(delay_queue_.get_next_due_time(), earliest_finished_due_time_);
  next_collect_time_ = next_time;
  lock.unlock();
  next_time == Instant::max() ? collect_timer_->cancel() : collect_timer_->start_at(next_time);
}

void ThreadPool::wake_workers_and_unlock(std::unique_lock<std::mutex>& lock) {
  boost::container::small_vector<Worker*, 8> woken_workers;
  while (!idle_workers_.empty() && queued_cost_ > responsive_worker_count_ * max_batch_cost) {
    woken_workers.push_back(idle_workers_.back());
    idle_workers_.pop_back();
    woken_workers.back()->is_idle = false;
    ++responsive_worker_count_;
  }
  lock.unlock();
  for (Worker* worker : woken_workers) worker->wake_signal.notify_one();
}

void ThreadPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), "stage-worker");
  std::vector<ScheduledTask> batch;
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (run_queue_.empty()) {
      --responsive_worker_count_;
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.wake_signal.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
      continue;
    }
    const bool is_long_batch = take_batch(batch) > max_batch_cost;
    if (is_long_batch) --responsive_worker_count_;
    wake_workers_and_unlock(lock);
    const std::chrono::nanoseconds busy_time = run_batch(batch);
    lock.lock();
    if (is_long_batch) ++responsive_worker_count_;
    meter_.add_busy_time(busy_time);
    if (publish_batch(batch)) {
      lock.unlock();
      runtime_.post(lifetime_.guard_callback([this] { collect_finished_tasks(); }));
      lock.lock();
    }
  }
}

Duration ThreadPool::take_batch(std::vector<ScheduledTask>& batch) {
  Duration cost{};
  do {
    batch.push_back({.task = run_queue_.pop()});
    cost += std::max(batch.back().task->cost, 1us);
    queued_cost_ -= get_limited_cost(*batch.back().task);
  } while (!run_queue_.empty() && cost + run_queue_.front().cost <= max_batch_cost);
  return cost;
}

std::chrono::nanoseconds ThreadPool::run_batch(std::vector<ScheduledTask>& batch) const {
  const auto start_time = std::chrono::steady_clock::now();
  auto end_time = start_time;
  const Duration interval = completion_interval_.load(std::memory_order_relaxed);
  for (auto& [due_time, task] : batch) {
    task->run();
    end_time = std::chrono::steady_clock::now();
    if (task->delay > 0us) {
      const Duration exact_time = std::chrono::ceil<Duration>(end_time.time_since_epoch()) + task->delay;
      due_time = Instant((exact_time + interval - 1us) / interval * interval);
    }
  }
  return end_time - start_time;
}

bool ThreadPool::publish_batch(std::vector<ScheduledTask>& batch) {
  for (ScheduledTask& finished : batch) {
    if (!finished.task->is_finished()) {
      queued_cost_ += get_limited_cost(*finished.task);
      run_queue_.push_unfinished(std::move(finished.task));
      continue;
    }
    earliest_finished_due_time_ = std::min(earliest_finished_due_time_, finished.due_time);
    finished_tasks_.push_back(std::move(finished));
  }
  batch.clear();
  if (earliest_finished_due_time_ >= next_collect_time_) return false;
  next_collect_time_ = Instant::min();
  return true;
}

}  // namespace tracksplit
