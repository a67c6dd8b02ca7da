#pragma once

#include "base/core/timing.h"
#include "protocol/stored/directory_entries.h"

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
  /// The number of mergers that have not missed a heartbeat.
  size_t responsive_count = 0;
  std::vector<NodeId> unreachable_mergers;
  /// The coordinator has not confirmed the failure of one of `unreachable_mergers`.
  bool has_unconfirmed_failure = false;
  bool is_coordinator_responsive = true;
  /// This node exchanges messages with some peer, or with the coordinator.
  bool has_responsive_link = false;

  /// A restarted merger does not vote while another is away.
  bool has_failed_majority() const {
    return !unreachable_mergers.empty() &&
           unreachable_mergers.size() + restarted_count > replication_factor / 2;
  }

  /// True if this node reaches neither the coordinator nor a merger that may still run. Beyond such a
  /// partition a new leader may have been elected, which an idle stream would not reveal.
  bool is_partitioned() const { return has_unconfirmed_failure && !is_coordinator_responsive; }

  /// A node is cut off if it has no leader while a merger that it cannot reach may be leading. The mergers
  /// that it does reach get `resolution_time` to show otherwise; if there are none, only a reconnect is
  /// awaited.
  bool is_cut_off(const Timing& timing, Duration resolution_time) const {
    return (has_unconfirmed_failure || (reachable_count == 0 && !is_coordinator_responsive)) &&
           leaderless_time >= (reachable_count == 0 ? timing.silence_timeout * 3 / 2 : resolution_time);
  }

  /// The leader that a partitioned node still hears may be in its minority, so all of the stall counts.
  bool is_stalled_by_partition(const Timing& timing) const {
    return is_partitioned() && stall_time >= 4 * timing.silence_timeout;
  }

  /// A coordinator in this node's minority zone still answers, but cannot mark the mergers as down.
  bool is_probably_cut_off(const Timing& timing) const {
    return has_failed_majority() && (is_partitioned() || is_cut_off(timing, timing.silence_timeout)) &&
           stall_time >= std::max(6 * timing.silence_timeout, control_timing.silence_timeout);
  }

  /// Like is_cut_off, with shorter timeouts. A false positive costs little here: clients only open a second
  /// connection to another node, and keep the current one.
  bool may_be_cut_off(const Timing& timing) const {
    // Mergers that are starved of CPU time also fall silent together. Moving clients would add to their load,
    // so any other responsive link counts as evidence that this node is not cut off.
    if (responsive_count == 0 && (reachable_count == 0 || !has_responsive_link))
      return stall_time >= timing.get_suspicion_timeout();
    // The one merger that a node in a cut-off zone still reaches cannot elect a leader.
    if (is_partitioned()) return stall_time >= (has_failed_majority() ? 1 : 2) * timing.silence_timeout;
    // Otherwise the mergers are more likely at fault, and a new leader or a new incarnation is about to
    // appear.
    if (has_failed_majority()) return stall_time >= 5 * timing.silence_timeout;
    return !unreachable_mergers.empty() && leaderless_time >= 2 * timing.silence_timeout;
  }
};

}  // namespace tracksplit
