#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// `record` decides who may publish or watch, or with which settings.
bool governs_broadcasts(const IntentRecord& record);

/// Returns the running broadcasts that have started after `record` was written, and lack its pipeline, its
/// delay or its languages. `state` has only now adopted `record`. Those settings cannot change on air.
std::vector<ChannelId> list_outdated_broadcasts(const ClusterState& state, const IntentRecord& record);

}  // namespace tracksplit
