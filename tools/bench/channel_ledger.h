#pragma once

#include "bench/channel_model.h"
#include "bench/sequence_set.h"
#include "bench/violations.h"
#include "client/publisher.h"

namespace tracksplit::bench {

/// Compares what a channel's publisher was told with what its outputs delivered, over all incarnations.
class ChannelLedger {
 public:
  ChannelLedger(const ChannelModel& channel, ViolationLog& violations);

  void record_outcome(Source source, uint64_t sequence, UnitOutcome outcome,
                      std::optional<RejectReason> reason);
  void record_delivery(size_t language_index, const Bundle& bundle);
  /// The publisher was accepted in another incarnation. `is_expected` if the previous one had reason to end.
  /// The frames before the next keyframe then belong to the outage.
  void record_incarnation_change(bool is_expected);
  /// The benchmark's publishers can replay every unit, so a loss excuses nothing. The reports of the output's
  /// missing units name it.
  void record_loss(size_t language_index);
  /// The output's viewer got a final error, which the reports of its missing units then name.
  void record_viewer_error(size_t language_index, std::string_view cause);
  /// The cluster refused the channel or never answered.
  void record_refusal(std::string_view cause);
  /// The cluster refused the publisher after admitting it. `is_expected` is from
  /// ClusterState::may_end_channel.
  void record_eviction(const Error& cause, bool is_expected);
  void record_suspension(std::string_view reason, Duration now, bool is_expected);

  const SequenceSet& get_rejected_units(Source source) const { return rejected_[source]; }
  /// Whether every output has delivered every acknowledged unit.
  bool is_delivered() const;
  /// Reports the units that are missing or unacknowledged. `sent_counts` were passed to the publisher.
  void check_completeness(const PerSource<uint64_t>& sent_counts);

 private:
  struct Output {
    std::string subject;
    PerSource<SequenceSet> units;
    SequenceSet captions;
    std::string missing_description = "were acknowledged but not delivered";
  };

  /// Whether the scenario itself delayed the unit so much that the cluster may refuse it as late.
  bool is_sent_late(Source source, uint64_t sequence) const;
  SequenceSet find_missing_captions(const Output& output) const;
  void report_units(Violation kind, std::string_view subject, std::string_view track,
                    const SequenceSet& units, std::string_view problem);

  const ChannelModel& channel_;
  ViolationLog& violations_;
  PerSource<SequenceSet> acknowledged_;
  PerSource<SequenceSet> rejected_;
  PerSource<uint64_t> outcome_counts_;
  /// Whether the last unit was lost through no fault of the cluster, and with it the frames that depend on
  /// it.
  PerSource<bool> is_loss_allowed_;
  uint64_t suspended_unit_count_ = 0;
  uint64_t unknown_unit_count_ = 0;
  /// The channel was refused or has ended, which leaves its last units without an outcome.
  bool has_early_end_ = false;
  bool has_suspension_notice_ = false;
  std::vector<Output> outputs_;
};

inline std::string_view get_source_name(Source source) { return source == Source::video ? "video" : "audio"; }

}  // namespace tracksplit::bench
