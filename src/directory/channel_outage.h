#pragma once

#include "core/timing.h"
#include "protocol/directory_entries.h"

namespace tracksplit {

/// What an ingest or an edge knows about a channel whose streams make no progress.
struct ChannelOutage {
  Duration stall_time{};
  /// The part of `stall_time` without a leader that has accepted a stream and hears this node.
  Duration leaderless_time{};
  /// Mergers of the channel whose links work in both directions, and those of them that have just
  /// reconnected.
  size_t reachable_count = 0;
  size_t restarted_count = 0;
  std::vector<NodeId> unreachable_mergers;
  /// The coordinator has not confirmed the failure of one of `unreachable_mergers`.
  bool is_disputed = false;

  /// A restarted merger does not vote while another is away.
  bool has_failed_majority() const {
    return !unreachable_mergers.empty() &&
           unreachable_mergers.size() + restarted_count > replication_factor / 2;
  }

  /// A node is cut off if it has no leader while a merger that it cannot reach may be leading. The mergers
  /// that it does reach get `resolution_time` to show otherwise; if there are none, only a reconnect is
  /// awaited.
  bool is_cut_off(const Timing& timing, Duration resolution_time) const {
    return is_disputed &&
           leaderless_time >= (reachable_count == 0 ? timing.silence_timeout * 3 / 2 : resolution_time);
  }
};

}  // namespace tracksplit
