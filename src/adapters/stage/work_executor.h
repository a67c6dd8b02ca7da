#pragma once

#include <memory>

#include "base/core/time.h"

namespace tracksplit {

/// CPU work for a WorkExecutor. It is created and destroyed on the runtime's thread.
class Task {
 public:
  static constexpr Duration slice_cost = 2ms;

  virtual ~Task() = default;

  /// Runs on any thread, concurrently with other tasks, and is repeated until is_finished(). A long task
  /// works for slice_cost at a time, after which a task of an earlier rank can take its thread.
  virtual void run() = 0;
  virtual bool is_finished() const { return true; }
  /// Runs on the runtime's thread, `delay` after the last run() has returned.
  virtual void complete() = 0;

  /// The expected duration of run().
  Duration cost{};
  Duration delay{};
  /// When tasks wait for a thread, the one with the earliest rank starts first.
  Instant rank;
};

/// Runs tasks for one Runtime, and is called only on that runtime's thread. Destroying it discards the tasks
/// that have not completed.
class WorkExecutor {
 public:
  virtual ~WorkExecutor() = default;

  /// Never completes `task` inside the call. The tasks of one loop iteration are handed over as one batch.
  virtual void submit(std::unique_ptr<Task> task) = 0;
  virtual uint32_t get_core_count() const = 0;
  /// A task's cost passes in simulated time, so synthetic work need not compute.
  virtual bool is_simulated() const { return false; }
  /// Recent share of time that the cores spent on tasks, from 0 to 1.
  virtual float measure_utilization() = 0;
};

}  // namespace tracksplit
