#pragma once

// A leader sends a channel's log to the followers, its units to processors and its output to edges, while a
// follower sends almost nothing. A handover to a follower that holds the log copies nothing, so it is the
// cheapest way to relieve a link. See journal/zone-recovery.md.

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Why a leadership would move.
enum class LeaderBalance : uint8_t {
  routine,
  /// Many mergers have failed or returned. Each replica that catches up adds to its leader's traffic, so
  /// leaderships do not wait for its history.
  outage,
  /// The leader's network is busy.
  congestion,
  /// The leader has left the channel's home zone. A handover is cheaper than the move of everything else.
  home_zone,
};

/// `merger` is a follower that stores no entries of `channel`, or not all yet. As its leader or its first
/// follower, it must first copy the log.
bool is_standby(const ClusterState& state, const ChannelEntry& channel, NodeId merger);

/// Returns the follower that should lead `channel` instead, among those that pass `is_allowed`, or none.
NodeId choose_next_leader(const ClusterState& state, const ChannelEntry& channel, LeaderBalance balance,
                          const std::function<bool(NodeId)>& is_allowed);

}  // namespace tracksplit
