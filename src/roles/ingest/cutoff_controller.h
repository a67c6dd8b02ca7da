#pragma once

#include <deque>
#include <functional>

#include "protocol/peer/channel_rank.h"

namespace tracksplit {

/// How late one channel is, and how much later than at its previous sample.
struct LatenessSample {
  Duration lateness{};
  Duration growth{};
};

/// Finds the cutoff of one overloaded node from the lateness of the units that pass it. It falls at once to
/// what the node carries when channels are about to miss max_output_delay, and rises in growing steps while
/// they are on time. It performs no I/O.
class CutoffController {
 public:
  /// Returns the sorted ranks of the channels that wait for the node, suspended ones included.
  using ListRanks = std::function<std::vector<ChannelRank>()>;

  /// Call it for each served channel before update_proposal.
  void add_sample(const LatenessSample& sample) { samples_.push_back(sample); }
  /// A unit has passed the node.
  void record_progress(Instant now);
  /// `cutoff` is the smallest proposal of all ingests.
  void set_announced_cutoff(const ChannelRank& cutoff, Instant now);
  /// Call it several times per second.
  void update_proposal(Instant now, const ListRanks& list_ranks);

  const ChannelRank& get_proposal() const { return proposal_; }
  ChannelRank get_cutoff() const { return std::min(proposal_, announced_cutoff_); }

 private:
  struct Measurement {
    Instant time;
    /// The sum of the mean growths so far.
    Duration lost_time{};
  };

  /// Returns the share of its load that the node carries, once channels have been late for long enough.
  std::optional<double> measure_speed(Duration lateness, Instant now);
  void lower_proposal(const ChannelRank& cutoff, Instant now);

  ChannelRank proposal_ = no_cutoff;
  ChannelRank announced_cutoff_ = no_cutoff;
  std::vector<LatenessSample> samples_;
  Instant progress_time_;
  std::deque<Measurement> measurements_;
  /// Until then, units that were in flight at the last decrease still delay the others.
  Instant drain_end_time_;
  Instant next_raise_time_;
  double raise_share_ = 0;
};

}  // namespace tracksplit
