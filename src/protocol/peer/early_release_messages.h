#pragma once

// An entry is committed once the leader and one follower have synced it. If both tell the edge so, a bundle
// does not wait for the follower's reply to reach the leader first. See journal/early-release.md.

#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// From an edge to every merger of a channel, for its live subscription at the leader.
struct RequestEarlyRelease {
  static constexpr MessageType type = 335;
  StreamKey stream;
};
/// A request is repeated with each audience report, and expires after this time.
inline constexpr Duration early_release_duration = 3 * audience_report_interval;

/// The leader has synced the entries of the parts that follow, up to `index`. The edge holds those parts
/// until one of `followers` has synced them in `term` too, or until EntriesCommitted.
struct ReleaseCondition {
  static constexpr MessageType type = 336;
  StreamKey stream;
  Term term{};
  LogIndex index{};
  /// Each forms a quorum with the leader.
  std::vector<NodeId> followers;
};

/// Ends the ReleaseConditions up to `index`.
struct EntriesCommitted {
  static constexpr MessageType type = 337;
  StreamKey stream;
  LogIndex index{};
};

/// A copy of a follower's acknowledgement to the leader of `term`.
struct EntriesSynced {
  static constexpr MessageType type = 521;
  ChannelId channel = ChannelId::none;
  Term term{};
  LogIndex index{};
};

}  // namespace tracksplit
