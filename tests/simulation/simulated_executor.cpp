#include "simulation/simulated_executor.h"

#include "base/core/check.h"

namespace tracksplit {

SimulatedExecutor::SimulatedExecutor(Runtime& runtime, uint32_t core_count, double cost_factor)
    : runtime_(runtime),
      cost_factor_(cost_factor),
      cores_(core_count),
      meter_(runtime.now(), core_count),
      timer_(runtime.create_timer([this] { run_due_tasks(); })) {
  TRACKSPLIT_CHECK(core_count > 0);
}

void SimulatedExecutor::submit(std::unique_ptr<Task> task) {
  run_queue_.push(std::move(task));
  timer_->start_at(runtime_.now());
}

float SimulatedExecutor::measure_utilization() { return meter_.measure_utilization(runtime_.now()); }

void SimulatedExecutor::run_due_tasks() {
  const Instant now = runtime_.now();
  delay_queue_.complete_due_tasks(now);
  for (auto& [free_time, unfinished_task] : cores_) {
    if (!was_backlogged_) free_time = std::max(free_time, now);
    if (unfinished_task && free_time <= now) run_queue_.push_unfinished(std::move(unfinished_task));
    while (free_time <= now && !run_queue_.empty()) {
      std::unique_ptr<Task> task = run_queue_.pop();
      task->run();
      const Duration cost = task->is_finished() ? task->cost : Task::slice_cost;
      task->cost -= cost;
      const auto duration = std::chrono::round<Duration>(cost * cost_factor_ * slowdown_);
      meter_.add_busy_time(duration);
      free_time = (has_work_threads_ ? free_time : now) + duration;
      if (const Instant due_time = free_time + std::chrono::round<Duration>(task->delay * slowdown_);
          task->is_finished()) {
        delay_queue_.push(due_time, std::move(task));
      } else {
        unfinished_task = std::move(task);
      }
    }
  }
  was_backlogged_ = has_work_threads_ && !run_queue_.empty();
  Instant next_time = delay_queue_.get_next_due_time();
  for (const Core& core : cores_) {
    if (core.unfinished_task || !run_queue_.empty()) next_time = std::min(next_time, core.free_time);
  }
  if (next_time != Instant::max()) timer_->start_at(next_time);
}

}  // namespace tracksplit
