#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulation/scenario/simulated_testbed.h"

namespace tracksplit {

/// Reads the benchmark scenario at `path`, with one channel and one viewer for each `scale` of them, and
/// without the limits that only real processes can show. Throws ConfigError, or std::invalid_argument for a
/// scenario that cannot be simulated.
bench::Scenario read_simulated_scenario(const std::string& path, uint32_t scale);

struct SimulatedScenarioOptions {
  /// Decides delays and the targets of faults. The workload follows the scenario's own seed.
  uint64_t seed = 1;
  uint32_t scale = 1;
  /// See SimulatedTestbed::start_noise.
  bool has_noise = false;
  /// Zero gives the delays of a loopback interface.
  Duration link_delay{};
  /// Optional. Sees the cluster of the main run and of a control run before its simulation starts.
  std::function<void(SimulatedTestbed&)> on_testbed;
};

/// Runs `scenario` with the benchmark's load and checks, and returns the benchmark's report.
nlohmann::ordered_json run_simulated_scenario(bench::Scenario scenario,
                                              const SimulatedScenarioOptions& options);

}  // namespace tracksplit
