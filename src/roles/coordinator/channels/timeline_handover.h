#pragma once

// What the directory keeps of a timeline, so that a new incarnation continues it without a step back.

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Records the limit and the session in a report of the leader of `channel`.
void extend_timeline(ClusterState& state, ChannelEntry channel, const ChannelReport& report);
/// Sets the fields of `successor` about the timeline.
void inherit_timeline(const ClusterState& state, ChannelEntry& successor, const ChannelEntry& predecessor);
/// Adds what `merger` holds of `channel` to the entry of the incarnation that continues it.
void record_timeline_end(ClusterState& state, NodeId merger, ChannelId channel, const TimelineEnd& end);
/// Does nothing unless `channel` takes no more input.
void record_acknowledged_end(ClusterState& state, ChannelId channel, const TimelineEnd& end);

}  // namespace tracksplit
