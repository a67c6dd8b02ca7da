#pragma once

#include <array>
#include <functional>
#include <optional>

#include "protocol/peer/channel_rank.h"
#include "roles/ingest/lateness_meter.h"

namespace tracksplit {

/// Finds the cutoff of one overloaded node from the lateness of the units that pass it. It falls at once to
/// what the node carries when channels are about to miss max_output_delay, and rises in steps while they are
/// on time. It performs no I/O.
class CutoffController {
 public:
  /// Returns the sorted ranks of the channels that wait for the node, suspended ones included.
  using ListRanks = std::function<std::vector<ChannelRank>()>;

  struct Conditions {
    /// By its own measurement.
    bool is_overloaded = false;
    /// Other nodes seem to have capacity, and a move is better than a suspension.
    bool can_move_channels = false;
    /// The node is known not to have paused, however long its progress takes.
    bool is_running = false;
  };

  /// Call it for each served channel before update_proposal.
  void add_sample(const LatenessSample& sample) { samples_.push_back(sample); }
  /// Call it instead for a channel that the cutoff allows, but that waits for its keyframe.
  void add_waiting_channel() { ++waiting_count_; }
  /// A unit has passed the node.
  void record_progress(Instant now);
  /// `cutoff` is the smallest proposal of all ingests.
  void set_announced_cutoff(const ChannelRank& cutoff, Instant now);
  /// Lowers the proposal to `cutoff`, unless the cutoff is already that low.
  void limit_cutoff(const ChannelRank& cutoff, Instant now);
  /// Call it several times per second.
  void update_proposal(Instant now, const Conditions& conditions, const ListRanks& list_ranks);

  const ChannelRank& get_proposal() const { return proposal_; }
  ChannelRank get_cutoff() const { return std::min(proposal_, announced_cutoff_); }
  /// No channel was late in the update at `now`, none is suspended, and none has just resumed.
  bool is_idle(Instant now) const {
    return late_time_ < now && get_cutoff() == no_cutoff && carried_cutoffs_[0] == no_cutoff;
  }

 private:
  /// The speeds no longer cover the channels that the last decrease has suspended.
  bool is_speed_current(Instant now) const { return now - drain_end_time_ >= LatenessMeter::window; }
  /// Whether channels would miss max_output_delay if the cutoff fell any later.
  bool is_deadline_near(const LatenessSample& sample, bool can_move_channels, Instant now) const;
  bool has_raise_failed(const LatenessSample& sample, Instant now) const;
  void lower_proposal(const ChannelRank& cutoff, Instant now);
  void raise_proposal(bool is_overloaded, Instant now, const ListRanks& list_ranks);

  ChannelRank proposal_ = no_cutoff;
  ChannelRank announced_cutoff_ = no_cutoff;
  /// The proposals before the last two small steps. A step shows its effect only at the next keyframes.
  std::array<ChannelRank, 2> carried_cutoffs_{no_cutoff, no_cutoff};
  std::vector<LatenessSample> samples_;
  size_t waiting_count_ = 0;
  Instant update_time_;
  Instant progress_time_;
  bool has_stalled_ = false;
  Instant stall_end_time_;
  Duration lead_time_{};
  Instant decrease_time_;
  /// When the node had served what was in flight at the last decrease.
  Instant drain_end_time_;
  /// The smallest lateness since then, and since the last stall.
  Duration min_lateness_{};
  Instant raise_time_;
  /// When the proposal last fell, or channels were last late.
  Instant late_time_;
  /// Since when channels have been late without a break.
  std::optional<Instant> late_start_time_;
  Instant overload_time_;
  /// The share of channels that the next step adds.
  double raise_share_ = 0;
};

}  // namespace tracksplit
