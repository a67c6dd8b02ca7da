#pragma once

#include "base/net/runtime.h"
#include "roles/processor/task_queues.h"
#include "roles/processor/utilization_meter.h"

namespace tracksplit {

/// A deterministic executor for simulated runtimes. It runs each task on the runtime's thread and counts one
/// of `core_count` cores as busy for Task::cost.
class SimulatedExecutor final : public WorkExecutor {
 public:
  /// Each task takes `cost_factor` times its cost, as on a machine where other work interrupts it.
  SimulatedExecutor(Runtime& runtime, uint32_t core_count, double cost_factor = 1);

  void submit(std::unique_ptr<Task> task) override;
  uint32_t get_core_count() const override { return static_cast<uint32_t>(cores_.size()); }
  bool is_simulated() const override { return true; }
  float measure_utilization() override;
  /// Tasks that start from now on compute and wait `factor` times as long.
  void set_slowdown(double factor) { slowdown_ = factor; }
  /// Lets a core start its next task between two iterations of the event loop, as a work thread does. Without
  /// it, a host that batches its iterations runs only 2,000 tasks of a backlog per core and second. It is off
  /// in seeds and scripted runs, whose limits were set without it; see journal/input-replay.md.
  void enable_work_threads() { has_work_threads_ = true; }

 private:
  struct Core {
    Instant free_time = Instant::min();
    /// Returns to the queue at `free_time`.
    std::unique_ptr<Task> unfinished_task;
  };

  void run_due_tasks();

  Runtime& runtime_;
  double cost_factor_;
  double slowdown_ = 1;
  bool has_work_threads_ = false;
  /// Tasks were waiting for a core at the end of the previous run_due_tasks.
  bool was_backlogged_ = false;
  std::vector<Core> cores_;
  RunQueue run_queue_;
  DelayQueue delay_queue_;
  UtilizationMeter meter_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
