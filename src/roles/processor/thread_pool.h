#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/core/lifetime.h"
#include "base/net/batch_pacer.h"
#include "base/net/runtime.h"
#include "roles/processor/task_queues.h"
#include "roles/processor/thread_pool_options.h"
#include "roles/processor/utilization_meter.h"

namespace tracksplit {

/// Runs tasks on work threads, except short ones within ThreadPoolOptions::inline_budget. It wakes only as
/// many threads as the queued cost needs, and it wakes the runtime only for a task that is due before the
/// runtime's next look at the finished tasks.
class ThreadPool final : public WorkExecutor {
 public:
  /// `runtime` must use the system's monotonic clock and outlive the pool.
  ThreadPool(Runtime& runtime, ThreadPoolOptions options);
  /// Waits for the running tasks.
  ~ThreadPool() override;

  void submit(std::unique_ptr<Task> task) override;
  uint32_t get_core_count() const override { return options_.thread_count; }
  float measure_utilization() override;

 private:
  struct Worker {
    std::condition_variable wake_signal;
    bool is_idle = false;
    std::thread thread;
  };
  struct ScheduledTask {
    Instant due_time;
    std::unique_ptr<Task> task;
  };

  // On the runtime's thread.
  void hand_over_submitted_tasks();
  void run_inline_batch();
  /// Sets the timer for the next due task, and counts `busy_time` under the same lock.
  void schedule_collection(std::chrono::nanoseconds busy_time);
  void collect_finished_tasks();
  void stop_workers();

  // On work threads.
  void run_worker(Worker& worker);
  /// Moves tasks from the run queue to `batch` and returns their cost. Requires mutex_.
  Duration take_batch(std::vector<ScheduledTask>& batch);
  /// Runs the tasks, sets their due times and returns the time that it took.
  std::chrono::nanoseconds run_batch(std::vector<ScheduledTask>& batch) const;
  /// Returns true if the runtime must be woken for `batch`. Requires mutex_.
  bool publish_batch(std::vector<ScheduledTask>& batch);

  /// Wakes idle workers until the run queue is covered, and releases `lock`.
  void wake_workers_and_unlock(std::unique_lock<std::mutex>& lock);

  Runtime& runtime_;
  const ThreadPoolOptions options_;
  BatchPacer completion_pacer_;
  /// Work threads read it.
  std::atomic<Duration> completion_interval_;
  std::vector<std::unique_ptr<Task>> submitted_tasks_;
  std::vector<ScheduledTask> inline_batch_;
  std::vector<ScheduledTask> collected_tasks_;
  DelayQueue delay_queue_;
  std::unique_ptr<Timer> hand_over_timer_;
  std::unique_ptr<Timer> collect_timer_;
  Lifetime lifetime_;
  std::deque<Worker> workers_;

  /// Guards the members below and Worker::is_idle.
  alignas(64) std::mutex mutex_;
  RunQueue run_queue_;
  /// The cost of the run queue, with each task limited to one batch.
  Duration queued_cost_{};
  /// Workers that look at the run queue within one batch time without being woken.
  uint32_t responsive_worker_count_ = 0;
  /// A stack: the worker that slept last has the warmest cache.
  std::vector<Worker*> idle_workers_;
  std::vector<ScheduledTask> finished_tasks_;
  Instant earliest_finished_due_time_ = Instant::max();
  Instant next_collect_time_ = Instant::max();
  UtilizationMeter meter_;
  bool is_stopping_ = false;
};

}  // namespace tracksplit
