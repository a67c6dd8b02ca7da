#include "bench/channel_ledger.h"

#include <algorithm>

namespace tracksplit::bench {
namespace {

/// A unit is sent in time if the scenario holds it back for no longer than this.
constexpr Duration max_timely_send_lag = 500ms;
/// A caption is at most this far behind its audio, even if its processor fails.
constexpr Duration max_caption_lag = 2s;

}  // namespace

ChannelLedger::ChannelLedger(const ChannelModel& channel, ViolationLog& violations)
    : channel_(channel), violations_(violations) {
  for (const std::string& language : channel.get_group().languages) {
    outputs_.push_back({.subject = channel.get_name() + "/" + language});
  }
}

bool ChannelLedger::is_sent_late(Source source, uint64_t sequence) const {
  Duration send_time = channel_.get_due_time(source, sequence);
  for (const PublisherOutage& outage : channel_.get_outages()) {
    if (outage.start <= send_time && send_time < outage.end) send_time = outage.end;
  }
  return send_time - channel_.get_nominal_time(source, sequence) > max_timely_send_lag;
}

void ChannelLedger::record_outcome(Source source, uint64_t sequence, UnitOutcome outcome,
                                   std::optional<RejectReason> reason) {
  ++outcome_counts_[source];
  bool& is_allowed = is_loss_allowed_[source];
  if (outcome == UnitOutcome::acknowledged) {
    acknowledged_[source].insert(sequence);
    is_allowed = false;
    return;
  }
  if (outcome == UnitOutcome::rejected) rejected_[source].insert(sequence);
  if (reason == RejectReason::suspended) ++suspended_unit_count_;
  // Without a reason, the outcome is unknown, which check_completeness judges.
  if (!reason) ++unknown_unit_count_;
  is_allowed = !reason || reason == RejectReason::suspended ||
               (reason == RejectReason::late && is_sent_late(source, sequence)) ||
               (reason == RejectReason::missing_keyframe && is_allowed);
  if (!is_allowed) {
    violations_.add(Violation::unacked_unit, channel_.get_name(),
                    "{} sequence={} was rejected with reason={}", get_source_name(source), sequence,
                    to_integer(*reason));
  }
}

void ChannelLedger::record_delivery(size_t language_index, const Bundle& bundle) {
  Output& output = outputs_[language_index];
  const auto record = [&](SequenceSet& delivered, std::string_view track, const OutputUnit& unit) {
    if (delivered.insert(unit.unit.sequence)) return;
    violations_.add(Violation::duplicate_unit, output.subject, "{} sequence={} appeared again in bundle={}",
                    track, unit.unit.sequence, bundle.index);
  };
  if (!bundle.video.frames.empty()) record(output.units.video, "video", bundle.video.frames.back());
  for (const OutputUnit& packet : bundle.audio.packets) record(output.units.audio, "audio", packet);
  for (const OutputUnit& caption : bundle.audio.captions) record(output.captions, "caption", caption);
}

void ChannelLedger::record_incarnation_change(bool is_expected) {
  is_loss_allowed_.video = has_early_end_ = true;
  if (is_expected) return;
  violations_.add(Violation::premature_end, channel_.get_name(),
                  "the publisher was moved to another incarnation");
}

void ChannelLedger::record_loss(size_t language_index) {
  outputs_[language_index].missing_description = "were acknowledged, and a takeover has reported a loss";
}

void ChannelLedger::record_viewer_error(size_t language_index, std::string_view cause) {
  outputs_[language_index].missing_description =
      fmt::format("were not delivered after the viewer got the error {:?}", cause);
}

void ChannelLedger::record_refusal(std::string_view cause) {
  has_early_end_ = true;
  if (channel_.get_group().may_be_refused) return;
  violations_.add(Violation::unexpected_refusal, channel_.get_name(), "{}", cause);
}

void ChannelLedger::record_eviction(const Error& cause, bool is_expected) {
  has_early_end_ = true;
  if (is_expected && cause.code == ErrorCode::capacity_exhausted && !cause.message.empty()) return;
  violations_.add(Violation::unexpected_refusal, channel_.get_name(),
                  "refused after admission with code={}: {}", to_integer(cause.code), cause.message);
}

void ChannelLedger::record_suspension(std::string_view reason, Duration now, bool is_expected) {
  has_suspension_notice_ = true;
  if (is_expected) return;
  violations_.add(Violation::needless_suspension, channel_.get_name(), "suspended at {} ms: {}", now / 1ms,
                  reason);
}

SequenceSet ChannelLedger::find_missing_captions(const Output& output) const {
  SequenceSet missing = output.units.audio.subtract(output.captions);
  // A late caption travels in the next bundle, and a stream that stays open without units has none.
  const bool stays_open = channel_.is_abandoned() && !channel_.get_outages().back().drops_connection;
  const bool is_only_tail = missing.get_ranges().size() == 1 && !output.captions.empty() &&
                            missing.get_ranges().front().first == output.captions.get_ranges().back().end;
  if (!stays_open || !is_only_tail) return missing;
  const auto [first, end] = missing.get_ranges().front();
  const Duration tail_duration =
      channel_.get_timestamp(Source::audio, end - 1) - channel_.get_timestamp(Source::audio, first);
  return tail_duration <= max_caption_lag ? SequenceSet{} : missing;
}

bool ChannelLedger::is_delivered() const {
  return std::ranges::all_of(outputs_, [this](const Output& output) {
    return acknowledged_.video.subtract(output.units.video).empty() &&
           acknowledged_.audio.subtract(output.units.audio).empty() && find_missing_captions(output).empty();
  });
}

void ChannelLedger::report_units(Violation kind, std::string_view subject, std::string_view track,
                                 const SequenceSet& units, std::string_view problem) {
  if (units.empty()) return;
  const auto& range = units.get_ranges().front();
  violations_.add_many(kind, units.size(), subject, "{} {} units {}, the first at sequence={}..{}",
                       units.size(), track, problem, range.first, range.end - 1);
}

void ChannelLedger::check_completeness(const PerSource<uint64_t>& sent_counts) {
  if (!has_early_end_) {
    violations_.add_many(Violation::unacked_unit, unknown_unit_count_, channel_.get_name(),
                         "units have an unknown outcome, although the broadcast has continued");
  }
  if (!has_suspension_notice_) {
    violations_.add_many(Violation::unacked_unit, suspended_unit_count_, channel_.get_name(),
                         "units were rejected as suspended, but the publisher got no notice");
  }
  for (const Source source : all_sources) {
    const std::string_view track = get_source_name(source);
    if (!channel_.is_abandoned()) {
      violations_.add_many(Violation::unacked_unit, sent_counts[source] - outcome_counts_[source],
                           channel_.get_name(), "{} sequence={}..{} got no answer", track,
                           outcome_counts_[source], sent_counts[source] - 1);
    }
    for (const Output& output : outputs_) {
      report_units(Violation::missing_unit, output.subject, track,
                   acknowledged_[source].subtract(output.units[source]), output.missing_description);
      report_units(Violation::divergent_history, output.subject, track,
                   rejected_[source].intersect(output.units[source]), "were rejected but delivered");
    }
  }
  for (const Output& output : outputs_) {
    report_units(Violation::missing_unit, output.subject, "caption", find_missing_captions(output),
                 "did not follow their audio");
  }
}

}  // namespace tracksplit::bench
