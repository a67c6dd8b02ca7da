#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns the stored `config` with the sources, rates and picture size of `request` and their costs, or
/// nothing if those need more lanes. `pipelines` supplies only the cost models that `config` lacks. Throws
/// std::invalid_argument if `request` exceeds a limit.
std::optional<ChannelConfig> change_reservation(ChannelConfig config, const ChannelRequest& request,
                                                const std::vector<PipelineConfig>& pipelines);

/// Raises the reservation of the live channel `id` so that it also covers `request`. Returns the refusal, and
/// changes nothing, if its processor pools or its mergers have too little capacity.
std::optional<Error> raise_reservation(ClusterState& state, ChannelId id, const ChannelRequest& request);

/// Sets ChannelEntry::exceeds_reservation, if `id` has an entry.
void set_reservation_exceeded(ClusterState& state, ChannelId id, bool is_exceeded);

}  // namespace tracksplit
