#pragma once

#include <random>

#include "app/launcher/cluster.h"
#include "faults/fault.h"

namespace tracksplit {

/// Returns the status of each node, with detail for the channel if one is named.
using StatusSource =
    std::function<std::vector<nlohmann::json>(const std::vector<NodeInfo>&, const std::string& channel)>;

/// True if `node` runs and has the role and the zone that `spec` asks for.
bool is_candidate(const FaultSpec& spec, const NodeInfo& node);

/// Returns the targets of `spec` among `nodes`: fewer than its count, or none, if too few match.
std::vector<NodeInfo> select_targets(const FaultSpec& spec, const std::vector<NodeInfo>& nodes,
                                     const StatusSource& get_statuses, std::mt19937_64& random);

}  // namespace tracksplit
