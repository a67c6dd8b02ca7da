#pragma once

#include "bench/scenario.h"

namespace tracksplit::bench {

/// Returns the node configuration, as TOML, that `scenario` needs. It extends the file at `base_path`, if
/// that is not empty. Throws ConfigError if the nodes would reject the result.
std::string make_node_config(const Scenario& scenario, const std::string& base_path);

}  // namespace tracksplit::bench
