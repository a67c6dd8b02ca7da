#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns a refusal unless the coordinator's own view confirms what an ingest reports. `may_judge_links` is
/// false while nodes are still reconnecting to this coordinator.
std::optional<Error> check_quorum_loss(const ClusterState& state, const LostIncarnation& lost,
                                       bool may_judge_links);

}  // namespace tracksplit
