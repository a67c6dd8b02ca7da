#pragma once

#include "net/runtime.h"
#include "processor/task_queues.h"
#include "processor/utilization_meter.h"

namespace tracksplit {

/// A deterministic executor for simulated runtimes. It runs each task on the runtime's thread and counts one
/// of `core_count` cores as busy for Task::cost.
class SimulatedExecutor final : public WorkExecutor {
 public:
  SimulatedExecutor(Runtime& runtime, uint32_t core_count);

  void submit(std::unique_ptr<Task> task) override;
  uint32_t get_core_count() const override { return static_cast<uint32_t>(core_free_times_.size()); }
  float measure_utilization() override;

 private:
  void run_due_tasks();

  Runtime& runtime_;
  std::vector<Instant> core_free_times_;
  RunQueue run_queue_;
  DelayQueue delay_queue_;
  UtilizationMeter meter_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
