#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Frees space on disks that cannot hold even the last seconds of their channels. A replica expires those
/// only after it has appended newer ones, so such a log would stay full. The lowest-ranked channels end, and
/// ended channels expire early.
class DiskSpaceShedder {
 public:
  struct Actions {
    /// With the reason for the publisher.
    std::map<ChannelId, std::string> ended_channels;
    std::vector<ChannelId> expired_channels;
  };

  explicit DiskSpaceShedder(ClusterState& state) : state_(state) {}

  /// Call it a few times per second.
  Actions plan_actions();

 private:
  /// Bytes per merger.
  using Sizes = std::map<NodeId, int64_t>;

  /// Returns DiskLoad::max_size of the mergers that are full or cannot hold their reservations.
  Sizes list_small_disks() const;
  void expire_ended_channels(const Sizes& limits, const Sizes& needed_sizes, Actions& actions);
  void end_lowest_channels(const Sizes& limits, Actions& actions) const;

  ClusterState& state_;
  /// Since when each merger has been full without an ended channel whose removal will free space.
  std::map<NodeId, Instant> full_times_;
};

}  // namespace tracksplit
