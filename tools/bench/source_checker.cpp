#include "bench/source_checker.h"

#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_renditions.h"

namespace tracksplit::bench {

bool SourceChecker::check_bundle(const Bundle& bundle, RenditionIndex rendition) {
  if (rendition != audio_only_rendition) check_pairing(bundle);
  return check_units(bundle, rendition);
}

bool SourceChecker::check_units(const Bundle& bundle, RenditionIndex rendition) {
  bool is_known = true;
  const auto check_track = [&](const std::vector<OutputUnit>& units, Source source, Stage stage) {
    for (const OutputUnit& output : units) {
      if (check_identity(output.unit, source)) {
        check_content(output, stage, rendition);
      } else {
        is_known = false;
      }
    }
  };
  check_track(bundle.video.frames, Source::video, Stage::video);
  check_track(bundle.audio.packets, Source::audio, Stage::translate);
  check_track(bundle.audio.captions, Source::audio, Stage::captions);
  return is_known;
}

bool SourceChecker::check_identity(const Unit& unit, Source source) {
  if (unit.source != source || unit.sequence >= channel_.get_unit_count(source)) {
    violations_.add(Violation::divergent_history, subject_,
                    "source={} sequence={} was never sent on this track", to_integer(unit.source),
                    unit.sequence);
    return false;
  }
  const SourceTime expected = channel_.get_timestamp(source, unit.sequence);
  if (unit.timestamp != expected ||
      unit.get_duration() != channel_.get_unit_duration(source, unit.sequence)) {
    violations_.add(Violation::wrong_pairing, subject_,
                    "source={} sequence={} has timestamp_us={} duration_us={}, expected timestamp_us={}",
                    to_integer(source), unit.sequence, unit.timestamp.time_since_epoch().count(),
                    unit.duration_us, expected.time_since_epoch().count());
  }
  return true;
}

// Given the order of the units, these conditions admit exactly one pairing. Unlike a replay of the rule over
// the whole source they also hold when the cluster has rejected some units.
void SourceChecker::check_pairing(const Bundle& bundle) {
  const auto& packets = bundle.audio.packets;
  const auto require_condition = [&](bool condition, std::string_view problem) {
    if (!condition)
      violations_.add(Violation::wrong_pairing, subject_, "bundle={} {}", bundle.index, problem);
  };
  if (!packets.empty()) {
    require_condition(packets.front().unit.timestamp >= last_pairing_end_,
                      "has a packet that belongs to an earlier frame");
  }
  if (bundle.video.frames.empty()) {
    require_condition(packets.size() <= 1, "has several packets but no frame");
    if (!packets.empty()) last_unpaired_packet_ = packets.back().unit.timestamp;
    return;
  }
  const Unit& frame = bundle.video.frames.back().unit;
  const SourceTime begin = frame.timestamp - max_skew;
  const SourceTime end = get_pairing_end(frame.timestamp, frame.get_duration());
  require_condition(last_unpaired_packet_ < begin, "lacks a packet that was released without a frame");
  for (const OutputUnit& packet : packets) {
    require_condition(begin <= packet.unit.timestamp && packet.unit.timestamp < end,
                      "has a packet outside its frame's range");
  }
  last_unpaired_packet_.reset();
  last_pairing_end_ = end;
}

void SourceChecker::check_content(const OutputUnit& output, Stage stage, RenditionIndex rendition) {
  const Unit& unit = output.unit;
  const EpochChain epochs{get_stage_epoch(output, 0), get_stage_epoch(output, 1)};
  auto& recent = recent_epochs_[to_integer(stage)];
  if (epochs != recent[0]) recent = {epochs, recent[0]};
  if (stage == Stage::captions && epochs[1] == Epoch{} && unit.payload.empty()) return;

  const bool is_rendered = stage == Stage::video && epochs[0] != Epoch{};
  const bool is_lower = is_rendered && channel_.has_lower_renditions() && rendition != best_rendition &&
                        rendition < max_rendition_count;
  const size_t size =
      is_lower ? compute_rendition_size(rendition, unit.get_duration(), unit.has_flag(unit_flags::keyframe))
               : channel_.get_payload_size(unit.source, unit.sequence);
  const auto matches_key = [&](uint64_t key) {
    return unit.payload.size() == size &&
           matches_keystream(is_lower ? derive_rendition_key(key, rendition) : key, unit.payload);
  };
  const auto matches = [&](const EpochChain& candidate) {
    return matches_key(compute_payload_key(stage, unit.sequence, candidate));
  };
  const auto report = [&](Violation kind, std::string_view problem) {
    violations_.add(kind, subject_, "track={} sequence={} epochs={}.{},{}.{} {}",
                    channel_.get_track_name(stage, language_index_), unit.sequence, epochs[0].term,
                    epochs[0].counter, epochs[1].term, epochs[1].counter, problem);
  };
  if (stage == Stage::translate && output.epochs.size() == 1 && channel_.is_translated(language_index_))
    report(Violation::unmarked_fallback, "does not list its translation");
  if (matches(epochs)) {
    if (is_rendered && output.fallback_reason != FallbackReason::none)
      report(Violation::unmarked_fallback, "has its analysis but is marked");
    const bool is_false_keyframe = stage == Stage::video && epochs[0] == Epoch{} &&
                                   unit.has_flag(unit_flags::keyframe) &&
                                   !channel_.is_keyframe(unit.sequence);
    if (is_false_keyframe) report(Violation::undecodable_frame, "is a raw delta frame marked as a keyframe");
  } else if (is_rendered && matches_key(derive_result_key(channel_.get_track_key(stage, 0), epochs[0],
                                                          missing_analysis_digest))) {
    if (!unit.has_flag(unit_flags::fallback)) report(Violation::unmarked_fallback, "lacks its analysis");
  } else if (matches({}) || matches({epochs[0], {}}) || matches({Epoch{}, epochs[1]})) {
    report(Violation::unmarked_fallback, "skipped a stage that it lists as processed");
  } else if (matches(recent[1]) || matches({recent[1][0], epochs[1]})) {
    report(Violation::stale_epoch, "has the content of an earlier epoch");
  } else if (stage == Stage::video) {
    report(Violation::undecodable_frame, "is not the result of the source frames since the keyframe");
  } else {
    report(Violation::bad_checksum, "is not the result of its source packet");
  }
}

uint64_t SourceChecker::compute_payload_key(Stage stage, uint64_t sequence, const EpochChain& epochs) {
  if (stage == Stage::video) {
    if (epochs[0] == Epoch{}) return channel_.get_source_key(Source::video, sequence);
    return derive_result_key(channel_.get_track_key(stage, 0), epochs[0], compute_decoder_state(sequence));
  }
  uint64_t key = channel_.get_source_key(Source::audio, sequence);
  const size_t size = channel_.get_payload_size(Source::audio, sequence);
  for (const auto& [step, epoch] : {std::pair(Stage::denoise, epochs[0]), std::pair(stage, epochs[1])}) {
    if (epoch == Epoch{}) continue;
    key = derive_result_key(channel_.get_track_key(step, language_index_), epoch,
                            compute_keystream_checksum(key, size));
  }
  return key;
}

uint64_t SourceChecker::compute_decoder_state(uint64_t sequence) {
  if (sequence + 1 == decoded_frame_count_) return decoder_state_;
  uint64_t frame = sequence;
  while (frame != decoded_frame_count_ && !channel_.is_keyframe(frame)) --frame;
  for (; frame <= sequence; ++frame) {
    const uint32_t checksum = compute_keystream_checksum(channel_.get_source_key(Source::video, frame),
                                                         channel_.get_payload_size(Source::video, frame));
    decoder_state_ = advance_decoder_state(decoder_state_, channel_.is_keyframe(frame), checksum);
  }
  decoded_frame_count_ = frame;
  return decoder_state_;
}

}  // namespace tracksplit::bench
