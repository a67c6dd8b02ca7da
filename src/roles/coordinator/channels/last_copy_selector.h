#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Maintains ChannelEntry::last_copy and has_lost_majority from the reports of replicas that have no leader.
class LastCopySelector {
 public:
  explicit LastCopySelector(ClusterState& state) : state_(state) {}

  void handle_report(NodeId merger, const ChannelReport& report);
  /// Call it periodically. It also ends `channel` if no copy of it remains.
  void check_channel(const ChannelEntry& channel);
  void expire_reports();

 private:
  struct Copy {
    OrphanReport report;
    uint32_t placement_version = 0;
    Instant report_time;
  };

  /// Returns null unless the report is from the current connection of `merger` and the current placement.
  const OrphanReport* find_report(const ChannelEntry& channel, NodeId merger) const;
  /// Leaves only a lost merger in the placement. `holders` never received all of the log, and would serve a
  /// part of the output as if it were complete.
  void remove_holders(ChannelEntry channel, const std::vector<NodeId>& holders);

  ClusterState& state_;
  std::map<std::pair<ChannelId, NodeId>, Copy> copies_;
};

}  // namespace tracksplit
