#pragma once

#include "coordinator/cluster_state.h"
#include "coordinator/coordinator_counters.h"

namespace tracksplit {

/// Changes the placement of running channels: repair, drain and rebalancing, each at a bounded pace and with
/// one member change per channel at a time.
class ReplicaMover {
 public:
  ReplicaMover(ClusterState& state, CoordinatorCounters& counters) : state_(state), counters_(counters) {}

  /// `report` must name a channel of the view, and come from its latest known leader.
  void handle_report(NodeId leader, const ChannelReport& report);
  /// Starts the moves that are due. Call it a few times per second.
  void plan_moves();

 private:
  using MoveCounts = std::map<NodeId, int>;

  bool must_leave(NodeId merger) const;
  bool is_running(NodeId merger) const;
  void adopt_leader(const ChannelEntry& channel);
  void evacuate_leader(const ChannelEntry& channel, MoveCounts& move_counts);
  void evacuate_replica(const ChannelEntry& channel);
  /// Notes a change in the set of available mergers; returns whether that set has been constant for a while.
  bool check_stability();
  bool is_balanceable(const ChannelEntry& channel) const;
  void rebalance_leaders(const std::vector<NodeId>& mergers);
  void rebalance_replicas(const std::vector<NodeId>& mergers);
  bool is_worth_moving(const ChannelEntry& channel, NodeId source, const NodeEntry& target) const;
  NodeId find_least_leading_follower(const ChannelEntry& channel) const;
  void set_preferred_leader(const ChannelEntry& channel, NodeId leader);
  void move_leader(const ChannelEntry& channel, NodeId leader);
  void move_replica(const ChannelEntry& channel, NodeId source, NodeId target);

  ClusterState& state_;
  CoordinatorCounters& counters_;
  Instant next_evacuation_time_;
  Instant next_rebalance_time_;
  std::vector<NodeId> available_mergers_;
};

}  // namespace tracksplit
