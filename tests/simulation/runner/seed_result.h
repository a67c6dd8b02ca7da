#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulation/cluster/violations.h"

namespace tracksplit {

/// What the process of one seed reports to the runner.
struct SeedResult {
  struct Statistic {
    /// The values of several seeds are summed, unless this starts with "max_".
    std::string name;
    uint64_t value = 0;
  };

  std::vector<Violation> violations;
  std::vector<Statistic> statistics;
};

/// `report` is the benchmark's. The result has one example of each kind of violation, and each missed limit.
SeedResult summarize_report(const nlohmann::ordered_json& report);

}  // namespace tracksplit
