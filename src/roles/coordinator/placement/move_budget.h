#pragma once

#include "base/core/retry_policy.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// The one budget for moves of replicas, and for routine ones of leaderships. The failure of a few mergers is
/// repaired at once. If many fail or lag together, the cause is a zone or the network: they will probably
/// return, and copies would only add to the load of the rest. See journal/move-budget.md.
class MoveBudget {
 public:
  explicit MoveBudget(const ClusterState& state) : state_(state) {}

  /// Call it before each pass. `late_share` is the share of the live channels that are late. Without
  /// `is_link_state_known`, a merger that is not connected may still be looking for this coordinator.
  /// `channels` must include those that have a lagging voter.
  void update(float late_share, bool is_link_state_known, const ChannelList& channels);

  /// Many mergers are failing, or have been until recently.
  bool is_in_outage() const { return state_.now() < outage_end_time_; }
  /// For a move away from a merger that is silent, lagging, overloaded or stuttering.
  bool allows_repair() const { return !is_in_outage() || (state_.now() >= hold_end_time_ && tokens_ > 0); }
  /// For the channels of an overloaded merger, which would otherwise be suspended while a zone is awaited.
  bool allows_relief() const { return !is_in_outage() || (state_.now() >= relief_time_ && tokens_ > 0); }
  bool allows_rebalancing() const {
    return !is_in_outage() && !are_channels_late_ && !state_.network.was_busy() && tokens_ > 0;
  }
  /// Avoiding a node moves its leaderships, tracks and clients, which must not add to a busy network.
  bool take_avoidance_token() {
    return !state_.network.was_busy() && avoidance_budget_.take_token(state_.now());
  }
  /// Every move counts, including one that needs no permission.
  void count_replica_move();
  void count_leader_move();

 private:
  bool are_many_mergers_failing(const ChannelList& channels) const;
  bool is_zone_silent() const;

  const ClusterState& state_;
  double tokens_ = 0;
  Instant update_time_ = state_.now();
  bool are_channels_late_ = false;
  RetryBudget avoidance_budget_{8, 2s};
  /// Empty unless many mergers are failing now.
  std::optional<Instant> failure_start_time_;
  Instant hold_end_time_;
  Instant relief_time_;
  Instant outage_end_time_;
};

}  // namespace tracksplit
