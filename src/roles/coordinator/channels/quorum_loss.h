#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// A vote and the first commit take up to three syncs. With these, a successor is faster than a failover.
inline constexpr Duration slow_sync_delay = 200ms;

/// A report has only the fastest sync of its interval, so one good report does not clear a slow disk.
bool has_slow_disk(const ClusterState& state, const NodeStatus& status);

/// Whether channels leave the leader of `channel` for a severe lack of CPU time. Its followers cannot commit
/// without it, and its handover can take longer than a successor.
bool is_leader_overloaded(const ClusterState& state, const ChannelEntry& channel);

/// Whether the running voters of `channel` would be a quorum, but cannot reach each other.
bool is_log_partitioned(const ClusterState& state, const ChannelEntry& channel);

/// Returns a refusal unless the coordinator's own view confirms what an ingest reports. `is_link_state_known`
/// is false while most mergers are still reconnecting to this coordinator.
std::optional<Error> check_quorum_loss(const ClusterState& state, const LostIncarnation& lost,
                                       bool is_link_state_known);

}  // namespace tracksplit
