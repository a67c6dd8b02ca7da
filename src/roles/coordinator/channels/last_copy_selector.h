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
  /// Whether a part of the output of the ended `channel` is on a disk, but cannot be read now.
  bool is_output_unavailable(const ChannelEntry& channel) const;

 private:
  struct Copy {
    OrphanReport report;
    uint32_t placement_version = 0;
    Instant report_time;
    /// Since when the merger has been cut off at each of its reports.
    Instant cut_off_time = Instant::max();
  };

  /// What the remaining holders of a channel report.
  struct Survey {
    /// The most current reporter, and its report; none and null if nobody reports.
    NodeId best_holder = NodeId::none;
    const OrphanReport* best_report = nullptr;
    bool has_all_reports = true;
    /// A running holder sends no report.
    bool has_leader = false;
    /// A holder has just connected, and has not had the time to report.
    bool has_pending_report = false;
    /// A holder without a report is connected, although it may be silent.
    bool has_connected_nonreporter = false;
  };

  /// Returns null unless the report is from the current connection of `merger` and the current placement.
  const OrphanReport* find_report(const ChannelEntry& channel, NodeId merger) const;
  bool is_cut_off(const ChannelEntry& channel, NodeId merger) const;
  Survey survey_holders(const ChannelEntry& channel, const std::vector<NodeId>& holders) const;
  NodeId choose_last_copy(const ChannelEntry& channel, const std::vector<NodeId>& holders,
                          const Survey& survey) const;
  /// Tells viewers that every copy is lost. What the `holders` have cannot be served.
  void abandon_log(ChannelEntry channel, const std::vector<NodeId>& holders);

  ClusterState& state_;
  std::map<std::pair<ChannelId, NodeId>, Copy> copies_;
};

}  // namespace tracksplit
