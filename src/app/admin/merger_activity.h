#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace tracksplit {

/// Adds to `cluster` what only the mergers know: `fallback_channels`, `lagging_channels`, `recent_moves`, and
/// each answering merger's `recovering_replica_count`. `merger_statuses` answer the channel selector "!"; one
/// that is not an object is ignored.
void add_merger_activity(nlohmann::json& cluster, std::vector<nlohmann::json> merger_statuses);

}  // namespace tracksplit
