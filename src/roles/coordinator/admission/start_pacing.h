#pragma once

// Spreads a burst of starts, so that each node measures the channels that it has before it gets more.

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Returns how many channels `node` can get before it has measured those that it has.
int64_t count_allowed_starts(const ClusterState& state, const NodeEntry& node);

/// Returns a node that must report its load before a channel of `config` starts, or none if admission can
/// decide now. `ingest` is none for a channel without a publisher.
NodeId find_unmeasured_node(const ClusterState& state, const ChannelConfig& config, NodeId ingest);

/// Each of `nodes` is about to receive the units of one more channel.
void count_start(ClusterState& state, const std::vector<NodeId>& nodes);
void count_processor_start(ClusterState& state);

/// Returns the ingest that can take the most further publishers, or null if none can take one.
const NodeEntry* find_spare_ingest(const ClusterState& state);
/// Assigns the lower half of the delayed channels of `ingest`, if it is overloaded, to ingests that have
/// spare capacity.
std::vector<MovePublisher> plan_publisher_moves(ClusterState& state, NodeId ingest);

}  // namespace tracksplit
