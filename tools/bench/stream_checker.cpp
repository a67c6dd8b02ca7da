#include "bench/stream_checker.h"

#include "base/core/checksum.h"

namespace tracksplit::bench {

void StreamChecker::handle_accepted(const Cursor& cursor) {
  const bool is_new_incarnation = cursor.incarnation != cursor_.incarnation;
  has_takeover_ = has_takeover_ || (is_new_incarnation && cursor_.incarnation != ChannelId::none);
  if (!is_new_incarnation && !has_takeover_) return;
  if (cursor.incarnation < cursor_.incarnation) {
    violations_.add(Violation::stale_epoch, subject_, "incarnation={} follows incarnation={}",
                    to_integer(cursor.incarnation), to_integer(cursor_.incarnation));
  }
  cursor_ = cursor;
  splice_end_ = cursor.next_bundle + max_splice_bundle_count;
  if (is_new_incarnation) {
    reference_.reset();
    // Only the pair of generation and epoch is ordered.
    for (TrackState* track : {&video_, &audio_, &captions_}) track->last_epochs = {};
  }
  // The edge also trims the tracks of which the viewer has no unit yet.
  for (TrackState* track : {&video_, &audio_, &captions_}) track->is_spliced = has_takeover_;
}

std::optional<Duration> StreamChecker::check_bundle(const Bundle& bundle) {
  if (bundle.index != cursor_.next_bundle) {
    violations_.add(bundle.index < cursor_.next_bundle ? Violation::duplicate_unit : Violation::missing_unit,
                    subject_, "received bundle={}, expected bundle={}", bundle.index, cursor_.next_bundle);
  }
  cursor_.next_bundle = bundle.index + 1;
  for (const OutputUnit& packet : bundle.audio.packets) check_unit(packet, "audio", audio_);
  for (const OutputUnit& caption : bundle.audio.captions) check_unit(caption, "caption", captions_);
  if (bundle.video.frames.empty()) return std::nullopt;

  const OutputUnit& frame = bundle.video.frames.back();
  check_unit(frame, "video", video_);
  check_decodability(bundle.video.frames);
  std::optional<Duration> max_distance;
  for (const OutputUnit& packet : bundle.audio.packets) {
    const Duration distance = std::chrono::abs(packet.unit.timestamp - frame.unit.timestamp);
    max_distance = std::max(distance, max_distance.value_or(0us));
  }
  if (max_distance > max_skew) {
    violations_.add(Violation::skew, subject_, "bundle={} has skew_us={}", bundle.index,
                    max_distance->count());
  }
  return max_distance;
}

void StreamChecker::check_checksum(const Unit& unit, std::string_view kind) {
  if (compute_checksum(unit.payload) == unit.checksum) return;
  violations_.add(Violation::bad_checksum, subject_, "{} sequence={} does not match checksum={:#x}", kind,
                  unit.sequence, unit.checksum);
}

void StreamChecker::check_unit(const OutputUnit& output, std::string_view kind, TrackState& state) {
  const Unit& unit = output.unit;
  check_checksum(unit, kind);
  if (state.last_timestamp && unit.timestamp <= *state.last_timestamp) {
    violations_.add(
        unit.timestamp == state.last_timestamp ? Violation::duplicate_unit : Violation::timestamp_regression,
        subject_, "{} sequence={} has timestamp_us={} after timestamp_us={}", kind, unit.sequence,
        unit.timestamp.time_since_epoch().count(), state.last_timestamp->time_since_epoch().count());
  }
  state.last_timestamp = unit.timestamp;
  const uint64_t next_sequence =
      std::exchange(state.next_sequence, unit.sequence + 1).value_or(unit.sequence);
  if (std::exchange(state.is_spliced, false) && unit.sequence > next_sequence)
    skipped_ranges_.push_back({unit.source, {next_sequence, unit.sequence}});

  bool has_raw_stage = output.epochs.empty();
  for (size_t depth = 0; depth < output.epochs.size(); ++depth) {
    const Epoch epoch = output.epochs[depth];
    Epoch& last_epoch = state.last_epochs[depth];
    if (epoch == Epoch{}) {
      has_raw_stage = true;
    } else if (epoch < last_epoch) {
      violations_.add(Violation::stale_epoch, subject_, "{} sequence={} has epoch={}.{} after epoch={}.{}",
                      kind, unit.sequence, epoch.term, epoch.counter, last_epoch.term, last_epoch.counter);
    } else {
      last_epoch = epoch;
    }
  }
  // A rendered frame is marked if its analysis is missing, which SourceChecker tells from its content.
  const bool is_rendered = unit.source == Source::video && !has_raw_stage;
  if ((is_rendered ? output.fallback_reason != FallbackReason::none : has_raw_stage) !=
      unit.has_flag(unit_flags::fallback)) {
    violations_.add(Violation::unmarked_fallback, subject_, "{} sequence={} has flags={:#x} but is {}", kind,
                    unit.sequence, unit.flags, has_raw_stage ? "raw" : "processed");
  }
}

void StreamChecker::check_decodability(const std::vector<OutputUnit>& frames) {
  for (const OutputUnit& frame : frames) {
    const bool is_shown = &frame == &frames.back();
    if (!is_shown) check_checksum(frame.unit, "decode-only video");
    const Epoch epoch = get_stage_epoch(frame, 0);
    // Raw frames and the frames of each epoch are separate bitstreams.
    const bool has_reference =
        reference_ && reference_->epoch == epoch && reference_->sequence + 1 == frame.unit.sequence;
    if (!has_reference && !frame.unit.has_flag(unit_flags::keyframe)) {
      violations_.add(Violation::undecodable_frame, subject_,
                      "video sequence={} of epoch={}.{} has no reference frame", frame.unit.sequence,
                      epoch.term, epoch.counter);
    } else if (is_shown == frame.unit.has_flag(unit_flags::decode_only)) {
      violations_.add(Violation::undecodable_frame, subject_,
                      "video sequence={} has the wrong decode_only flag", frame.unit.sequence);
    }
    reference_ = {frame.unit.sequence, epoch};
  }
}

}  // namespace tracksplit::bench
