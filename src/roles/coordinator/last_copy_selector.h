#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Ends the incarnations that have lost a majority of their mergers for good. The most current remaining copy
/// becomes the only replica, and outputs the units that it holds.
class LastCopySelector {
 public:
  explicit LastCopySelector(ClusterState& state) : state_(state) {}

  void handle_report(NodeId merger, const ChannelReport& report);
  /// Ends `channel` if no copy of it remains.
  void check_channel(const ChannelEntry& channel);
  void expire_reports();

 private:
  struct Copy {
    OrphanReport report;
    Instant report_time;
  };

  ClusterState& state_;
  std::map<std::pair<ChannelId, NodeId>, Copy> copies_;
};

}  // namespace tracksplit
