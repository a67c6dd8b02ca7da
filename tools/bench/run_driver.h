#pragma once

// What a local run and a shard have in common: waiting for the load, progress lines and resource samples.

#include <iosfwd>
#include <thread>

#include "base/security/credentials.h"
#include "bench/run_record.h"

namespace tracksplit::bench {

/// Thrown when RunOptions::is_cancelled ends a run.
class RunCancelled : public std::runtime_error {
 public:
  RunCancelled() : std::runtime_error("the run was interrupted") {}
};

struct RunOptions {
  /// Must be thread-safe.
  std::function<void(const std::string&)> print_line;
  std::function<bool()> is_cancelled;
  /// Optional.
  Timeline* timeline = nullptr;
  /// For a cluster that requires TLS and tokens.
  std::optional<Credentials> credentials;
  std::function<void(Duration)> sleep_for = [](Duration duration) { std::this_thread::sleep_for(duration); };
};

struct DriverHooks {
  /// Runs about once a second.
  std::function<void()> poll_cluster;
  /// Fills in the cluster's part of `sample`.
  std::function<void(UsageSample& sample)> sample_usage;
  /// Runs once, shortly before the publishers stop.
  std::function<void()> on_stopping;
  /// Whether a fault has yet to end, after which a stalled drain may continue.
  std::function<bool()> has_active_faults;
  /// Runs once, if clients are unfinished and have made no progress for some seconds after the last fault.
  std::function<void()> on_drain_stalled;
};

/// Blocks until the scenario's duration has passed and the load has drained or stalled. Each hook is
/// optional.
UsageMetrics drive_load(const RunPlan& plan, const LoadGenerator& load, ScenarioClock clock,
                        const RunOptions& options, const DriverHooks& hooks);

}  // namespace tracksplit::bench
