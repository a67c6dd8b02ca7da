#include "bench/output_verifier.h"

#include "base/core/frame_samples.h"
#include "bench/load_context.h"

namespace tracksplit::bench {

OutputVerifier::OutputVerifier(Recorder& recorder, ChannelLedger& ledger, const ChannelModel& channel,
                               size_t language_index, Duration now)
    : recorder_(recorder),
      ledger_(ledger),
      channel_(channel),
      language_index_(language_index),
      meter_(recorder, channel, language_index, ViewerKind::verifying, now),
      tracks_(recorder, meter_, channel, language_index) {}

size_t OutputVerifier::add_incarnation(ChannelId incarnation) {
  const std::string& subject = meter_.get_subject();
  ViolationLog& violations = recorder_.measurements.violations;
  const auto make_history_checker = [&](uint32_t language_index) {
    return HistoryChecker(recorder_.histories, {channel_.get_index(), language_index, incarnation}, channel_,
                          subject, violations);
  };
  incarnations_.push_back({StreamChecker(subject, violations),
                           SourceChecker(channel_, language_index_, subject, violations),
                           make_history_checker(language_index_), make_history_checker(all_languages)});
  incarnations_.back().stream.handle_accepted({incarnation, 0});
  return incarnations_.size() - 1;
}

void OutputVerifier::handle_accepted(size_t incarnation_index, const Cursor& cursor,
                                     const std::string& address) {
  incarnations_[incarnation_index].stream.handle_accepted(cursor);
  if (is_newest(incarnation_index)) meter_.handle_accepted(address);
}

void OutputVerifier::handle_bundle(size_t incarnation_index, const Bundle& bundle, Duration now) {
  Incarnation& incarnation = incarnations_[incarnation_index];
  raise_maximum(recorder_.measurements.skew, incarnation.stream.check_bundle(bundle));
  incarnation.output_history.check_bundle(bundle);
  incarnation.channel_history.check_bundle(bundle);
  if (!incarnation.source.check_bundle(bundle)) return;
  ledger_.record_delivery(language_index_, bundle);
  if (is_newest(incarnation_index)) {
    if (language_index_ == 0) sample_delivery(incarnation.stream.get_cursor().incarnation, bundle, now);
    tracks_.handle_bundle(bundle, meter_.handle_bundle(bundle, now), now);
  } else {
    tracks_.count_units(bundle, now);
  }
}

void OutputVerifier::sample_delivery(ChannelId incarnation, const Bundle& bundle, Duration now) {
  if (bundle.video.frames.empty() || now < recorder_.plan.scenario.warmup) return;
  const Unit& frame = bundle.video.frames.back().unit;
  if (!is_sampled_frame(incarnation, frame.timestamp)) return;
  const FrameTimes times = channel_.compute_frame_times(frame.sequence, language_index_);
  recorder_.measurements.sampled_frames.push_back(
      {incarnation, frame.timestamp.time_since_epoch().count(), times.due, times.ideal_release, now,
       ScenarioClock::read_monotonic_clock().time_since_epoch(), meter_.get_edge_address()});
}

void OutputVerifier::handle_error(size_t incarnation_index, const Error& cause, bool is_final) {
  if (is_final) ledger_.record_viewer_error(language_index_, cause.message);
  if (is_newest(incarnation_index)) meter_.handle_error(cause, is_final);
}

void OutputVerifier::expect_salvage(size_t incarnation_index) {
  incarnations_[incarnation_index].has_salvage = true;
  if (recorder_.cluster.may_lose_majority()) return;
  recorder_.measurements.violations.add(
      Violation::premature_end, meter_.get_subject(),
      "incarnation={} ends with a salvage, although each merger failure could be repaired before the next",
      to_integer(incarnations_[incarnation_index].stream.get_cursor().incarnation));
}

void OutputVerifier::handle_salvage(const Bundle& bundle) {
  SourceChecker source(channel_, language_index_, meter_.get_subject(), recorder_.measurements.violations);
  if (source.check_bundle(bundle)) ledger_.record_salvage(language_index_, bundle);
}

void OutputVerifier::handle_end(size_t incarnation_index) {
  Incarnation& incarnation = incarnations_[incarnation_index];
  // Each viewer stops where the lost replicas left it.
  if (incarnation.has_salvage) return;
  const BundleIndex end_index = incarnation.stream.get_cursor().next_bundle;
  incarnation.output_history.check_end(end_index);
  incarnation.channel_history.check_end(end_index);
}

void OutputVerifier::handle_fault(const std::shared_ptr<const FaultNotice>& notice) {
  meter_.handle_fault(*notice);
  tracks_.handle_fault(notice);
}

void OutputVerifier::close(Duration now) {
  tracks_.close(now);
  meter_.close(now);
}

}  // namespace tracksplit::bench
