#pragma once

#include "roles/coordinator/coordinator_counters.h"
#include "roles/coordinator/placement/move_budget.h"
#include "roles/coordinator/placement/placement.h"

namespace tracksplit {

/// Changes the placement of channels, by one member per channel at a time: when a merger fails, drains, is
/// ineligible or has too much load. The MoveBudget sets the pace.
class ReplicaMover {
 public:
  ReplicaMover(ClusterState& state, CoordinatorCounters& counters) : state_(state), counters_(counters) {}

  /// `report` must name a channel of the view, and come from its latest known leader.
  void handle_report(NodeId leader, const ChannelReport& report);
  /// Starts the moves that are due. Call it a few times per second. See MoveBudget::update.
  void plan_moves(float late_share, bool is_link_state_known);
  MoveBudget& get_budget() { return budget_; }

 private:
  using MoveCounts = std::map<NodeId, int>;

  /// Returns the channels that may need a repair or an evacuation.
  ChannelList list_irregular_channels();
  ChannelList list_rebalanced_channels();
  bool has_failed(NodeId merger) const;
  /// A merger that is lost or draining will not return, so its work never waits for the budget.
  bool is_leaving_for_good(NodeId merger) const;
  /// `merger` is running, but is draining or ineligible.
  bool is_evacuating(NodeId merger) const;
  bool has_brief_disk_stall(const ChannelEntry& channel, NodeId merger) const;
  /// For how long `voter` may lag behind `leader`, which must be in the view, before it is replaced.
  Duration get_lag_timeout(NodeId leader, NodeId voter) const;
  /// The last of its replicas does not vote yet.
  bool is_changing_member(const ChannelEntry& channel) const;
  bool is_running(NodeId merger) const;
  int64_t count_running_holders(const ChannelEntry& channel) const;
  void adopt_leader(const ChannelEntry& channel);
  void evacuate_leader(const ChannelEntry& channel, MoveCounts& move_counts);
  /// For a channel that was taken over while only two mergers were left.
  void add_replica(const ChannelEntry& channel);
  void evacuate_replica(const ChannelEntry& channel);
  /// Moves the leadership off an avoided merger, and leaves at most one replica on such mergers.
  void leave_avoided_mergers(const ChannelEntry& channel, MoveCounts& move_counts);
  /// Returns the mergers that have been fit for a while.
  std::vector<NodeId> update_stable_mergers();
  bool is_balanceable(const ChannelEntry& channel) const;
  /// Keeps a failed first follower from getting the entries back as soon as it returns.
  void demote_failed_follower(const ChannelEntry& channel);
  /// Whether `source` may send a further log to the standby `target` now.
  bool may_start_copy(NodeId source, NodeId target) const;
  void record_copy(NodeId source, NodeId target);
  /// Moves the entries of `channel` to its standby, if that stores far fewer than its first follower.
  void rebalance_followers(const ChannelEntry& channel);
  void swap_followers(const ChannelEntry& channel);
  void rebalance_leaders(const ChannelList& channels);
  /// Returns the follower that should lead `channel`, among those that pass `is_allowed`, or none.
  NodeId choose_leader_move(const ChannelEntry& channel, bool has_source_budget,
                            const std::function<bool(NodeId)>& is_allowed) const;
  /// Gives a new home zone to the channels whose leaders stay away, and replaces failed entry edges.
  void update_entry_edges(const ChannelList& channels);
  void rebalance_replicas(const std::vector<NodeId>& mergers, const ChannelList& irregular_channels,
                          const ChannelList& candidates);
  bool should_move(const ChannelEntry& channel, NodeId source, const NodeEntry& target) const;
  NodeId find_least_leading_follower(const ChannelEntry& channel) const;
  void set_preferred_leader(const ChannelEntry& channel, NodeId leader);
  void move_leader(const ChannelEntry& channel, NodeId leader);
  void move_replica(const ChannelEntry& channel, NodeId source, NodeId target);

  ClusterState& state_;
  CoordinatorCounters& counters_;
  MoveBudget budget_{state_};
  Instant next_evacuation_time_;
  Instant next_rebalance_time_;
  std::map<NodeId, Instant> eligible_since_;
  /// When each merger may take part in the next copy to a standby.
  std::map<NodeId, Instant> next_copy_times_;
  /// Includes every channel whose last report does not show its placement with three complete voters.
  std::set<ChannelId> unsettled_ids_;
  ChannelRotation rotation_;
  /// As of the current pass.
  IncomingCounts incoming_counts_;
  bool is_link_state_known_ = false;
};

}  // namespace tracksplit
