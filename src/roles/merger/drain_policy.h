#pragma once

#include "base/core/timing.h"
#include "roles/merger/channel_scheduler.h"

namespace tracksplit {

/// What still depends on a draining merger.
struct DrainView {
  size_t replica_count = 0;
  /// Enough other mergers are up to take its replicas.
  bool has_spare = false;
  /// Channels that it leads, that are electing a leader, or that would wait for a lagging voter without it.
  size_t active_count = 0;
  /// Channels whose other running voters form no quorum, or hold fewer than two copies of the history.
  size_t dependent_count = 0;
  /// Of the history that its replacements have fetched.
  uint64_t served_entry_count = 0;
};

DrainView describe_drain(const ChannelScheduler& channels, const Directory& directory);

/// Decides when a draining merger exits. Without a spare merger its replicas cannot move, and it stays only
/// while a channel needs it.
class DrainPolicy {
 public:
  /// Ends a drain whose replicas have found no other node.
  static constexpr Duration timeout = 4 * control_timing.close_timeout;

  explicit DrainPolicy(Instant start_time) : start_time_(start_time), progress_time_(start_time) {}

  /// Call it periodically. The timeout restarts when channels begin to depend on this merger, and whenever
  /// one of them has been repaired or has fetched history: mergers that drain together may hold the only
  /// copies.
  bool may_leave(const DrainView& view, Instant now);

 private:
  Instant start_time_;
  Instant progress_time_;
  size_t dependent_count_ = 0;
  uint64_t served_entry_count_ = 0;
};

}  // namespace tracksplit
