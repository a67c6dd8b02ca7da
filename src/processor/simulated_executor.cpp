#include "processor/simulated_executor.h"

#include "core/check.h"

namespace tracksplit {

SimulatedExecutor::SimulatedExecutor(Runtime& runtime, uint32_t core_count)
    : runtime_(runtime),
      core_free_times_(core_count, runtime.now()),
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
  for (Instant& free_time : core_free_times_) {
    while (free_time <= now && !run_queue_.empty()) {
      std::unique_ptr<Task> task = run_queue_.pop();
      task->run();
      while (!task->is_finished()) task->run();
      meter_.add_busy_time(task->cost);
      free_time = now + task->cost;
      const Instant due_time = free_time + task->delay;
      delay_queue_.push(due_time, std::move(task));
    }
  }
  Instant next_time = delay_queue_.get_next_due_time();
  if (!run_queue_.empty()) next_time = std::min(next_time, std::ranges::min(core_free_times_));
  if (next_time != Instant::max()) timer_->start_at(next_time);
}

}  // namespace tracksplit
