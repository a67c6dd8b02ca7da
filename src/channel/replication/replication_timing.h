#pragma once

#include "base/core/timing.h"

namespace tracksplit {

/// The durations of replication. Safety depends on none of them.
struct ReplicationTiming {
  Timing links;

  /// How long an entry may wait for a commit that releases a bundle. It exceeds the interval of 30 frames/s.
  static constexpr Duration max_commit_delay = default_timing.heartbeat_interval * 7 / 10;

  /// A standby gets entries once a holder is at least this much later than the usual commit.
  static constexpr Duration min_holder_lateness = default_timing.get_min_jitter() / 2;

  /// Of empty appends on an idle channel, and to a standby.
  constexpr Duration get_heartbeat_interval() const { return links.silence_timeout; }
  /// Of empty appends to a follower whose position is unknown.
  constexpr Duration get_probe_interval() const { return links.heartbeat_interval; }
  /// After a refusal that should not last, as when a peer notices a failure slightly later.
  constexpr Duration get_fast_retry_delay() const { return links.get_min_jitter(); }
  constexpr Duration get_slow_retry_delay() const { return 3 * links.heartbeat_interval; }
  constexpr Duration get_reply_timeout() const { return links.get_reply_timeout(); }
  /// For how long a takeover that may cut the log awaits a confirmation, or a node without a link.
  constexpr Duration get_seal_timeout() const { return links.silence_timeout; }
  constexpr Duration get_stall_timeout() const { return links.get_stall_timeout(); }
  /// Covers the disk syncs of an election. It grows while elections fail, so that slow disks can finish one.
  constexpr Duration get_election_timeout(Duration leaderless_time = {}) const {
    return std::max(std::min(leaderless_time / 2, 4 * get_stall_timeout()), 4 * links.heartbeat_interval);
  }
};

}  // namespace tracksplit
