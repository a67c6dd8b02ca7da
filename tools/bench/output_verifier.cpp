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
  incarnations_.push_back(
      {incarnation, StreamChecker(meter_.get_subject(), recorder_.measurements.violations)});
  enter_generation(incarnations_.back(), {incarnation, 0});
  incarnations_.back().stream.handle_accepted({incarnation, 0});
  return incarnations_.size() - 1;
}

void OutputVerifier::enter_generation(Incarnation& incarnation, const Cursor& cursor) {
  const std::string& subject = meter_.get_subject();
  ViolationLog& violations = recorder_.measurements.violations;
  incarnation.source.emplace(channel_, language_index_, subject, violations);
  incarnation.output_history.emplace(recorder_.histories,
                                     HistoryKey{channel_.get_index(), language_index_, cursor.incarnation},
                                     channel_, subject, violations);
  incarnation.channel_history.emplace(recorder_.histories,
                                      HistoryKey{channel_.get_index(), all_languages, cursor.incarnation},
                                      channel_, subject, violations);
}

void OutputVerifier::handle_accepted(size_t incarnation_index, const Cursor& cursor,
                                     const std::string& address) {
  Incarnation& incarnation = incarnations_[incarnation_index];
  if (cursor.incarnation != incarnation.stream.get_cursor().incarnation) {
    if (!recorder_.cluster.may_lose_majority()) {
      recorder_.measurements.violations.add(
          Violation::premature_end, meter_.get_subject(),
          "incarnation={} ends with a cut, although each merger failure could be repaired before the next",
          to_integer(incarnation.stream.get_cursor().incarnation));
    }
    enter_generation(incarnation, cursor);
  }
  incarnation.stream.handle_accepted(cursor);
  if (is_newest(incarnation_index)) meter_.handle_accepted(address);
}

void OutputVerifier::handle_bundle(size_t incarnation_index, const Bundle& bundle, Duration now) {
  Incarnation& incarnation = incarnations_[incarnation_index];
  const bool is_spliced = incarnation.stream.is_splicing();
  raise_maximum(recorder_.measurements.skew, incarnation.stream.check_bundle(bundle));
  for (HistoryChecker* history : {&*incarnation.output_history, &*incarnation.channel_history})
    is_spliced ? history->skip_bundle() : history->check_bundle(bundle);
  if (!(is_spliced ? incarnation.source->check_units(bundle) : incarnation.source->check_bundle(bundle)))
    return;
  ledger_.record_delivery(language_index_, bundle);
  if (is_newest(incarnation_index)) {
    if (language_index_ == 0) sample_delivery(incarnation.channel, bundle, now);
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

void OutputVerifier::handle_end(size_t incarnation_index) {
  Incarnation& incarnation = incarnations_[incarnation_index];
  const BundleIndex end_index = incarnation.stream.get_cursor().next_bundle;
  incarnation.output_history->check_end(end_index);
  incarnation.channel_history->check_end(end_index);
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
