#pragma once

#include "bench/run_driver.h"
#include "bench/testbed.h"

namespace tracksplit::bench {

enum class RunKind : uint8_t { main, control };

/// Starts a cluster for `plan`. The previous testbed has been destroyed by then.
using TestbedFactory = std::function<std::unique_ptr<Testbed>(const RunPlan& plan, RunKind kind)>;

/// Runs the plan's load and faults, and checks every promise. If the cluster suspended or ended many
/// channels, a control run with fewer follows.
RunRecord run_scenario(const RunPlan& plan, const RunOptions& options, const TestbedFactory& create_testbed);

}  // namespace tracksplit::bench
