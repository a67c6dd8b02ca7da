#include "channel/merge/track_buffers.h"

#include <algorithm>

#include "channel/merge/silence.h"

namespace tracksplit {
namespace {

/// Primes an audio decoder, filter and encoder, so that a new lease continues the signal.
constexpr uint64_t audio_warm_up_count = 4;

/// Returns `first` if no later frame up to `position` is a keyframe.
Position find_keyframe(const SlidingWindow<LoggedUnit, Position>& frames, Position first, Position position) {
  while (position > first &&
         !(frames.contains(position) && frames[position].unit.has_flag(unit_flags::keyframe)))
    --position;
  return position;
}

}  // namespace

TrackBuffers::TrackBuffers(const ChannelConfig& config, PerSource<Position> first_positions,
                           uint64_t history_frame_count)
    : config_(config),
      first_frame_(first_positions.video),
      units_{SlidingWindow<LoggedUnit, Position>(first_frame_ - history_frame_count),
             SlidingWindow<LoggedUnit, Position>(first_positions.audio)} {
  for (const TrackConfig& track : config.tracks) {
    decisions_.emplace_back(units_[track.source].get_first());
    skip_foreign_positions(decisions_.size() - 1);
  }
}

void TrackBuffers::skip_foreign_positions(TrackIndex track) {
  const Lane lane = config_.tracks[track].get_lane();
  while (!lane.contains(decisions_[track].get_end())) decisions_[track].push_back({});
}

void TrackBuffers::add_unit(LogIndex index, const UnitRecord& record) {
  auto& units = units_[record.unit.source];
  if (record.position < units.get_first()) return;
  TRACKSPLIT_CHECK(record.position == units.get_end());
  units.push_back({record.unit, index, record.arrival});
  if (!record.unit.has_flag(unit_flags::decode_only)) return;
  for (size_t track = 0; track < decisions_.size(); ++track) {
    if (config_.tracks[track].source != Source::video || get_watermark(track) != record.position) continue;
    decisions_[track].push_back({});
    skip_foreign_positions(track);
  }
}

void TrackBuffers::add_decision(const DecisionRecord& record) {
  auto& decisions = decisions_[record.track];
  if (record.position < decisions.get_first()) return;
  TRACKSPLIT_CHECK(record.position == decisions.get_end() && record.position < get_input_end(record.track));
  decisions.push_back(record);
  skip_foreign_positions(record.track);
}

void TrackBuffers::add_grant(const GrantRecord& record) {
  if (record.track == video_track) reference_frames_[record.first_position] = record.reference_frames;
}

void TrackBuffers::drop_frames_before(Position position, Position history_start) {
  first_frame_ = std::max(first_frame_, position);
  drop_before(Source::video, std::min(position, history_start));
}

void TrackBuffers::drop_before(Source source, Position position) {
  if (position <= units_[source].get_first()) return;
  units_[source].drop_before(position);
  if (source == Source::video)
    reference_frames_.erase(reference_frames_.begin(), reference_frames_.lower_bound(position));
  for (size_t track = 0; track < decisions_.size(); ++track) {
    if (config_.tracks[track].source == source) decisions_[track].drop_before(position);
  }
}

void TrackBuffers::prefetch_positions(Source source, Position first, Position end) const {
  units_[source].prefetch_slots(first, end);
  for (size_t track = 0; track < decisions_.size(); ++track) {
    if ((track == video_track) == (source == Source::video)) decisions_[track].prefetch_slots(first, end);
  }
}

Position TrackBuffers::get_min_watermark(Source source) const {
  Position watermark = units_[source].get_end();
  for (size_t track = 0; track < decisions_.size(); ++track) {
    if (config_.tracks[track].source == source) watermark = std::min(watermark, decisions_[track].get_end());
  }
  return watermark;
}

Position TrackBuffers::get_input_end(TrackIndex track) const {
  const TrackConfig& config = config_.tracks[track];
  if (config.input) return get_watermark(*config.input);
  Position end = units_[config.source].get_end();
  if (!config.analyser) return end;
  for (size_t index = 0; index < config_.tracks[*config.analyser].get_lane().count; ++index)
    end = std::min(end, get_watermark(*config.analyser + index));
  return end;
}

Position TrackBuffers::find_decode_start(Source source, Position position) const {
  const auto& units = units_[source];
  if (source == Source::audio) return position - std::min(position - units.get_first(), audio_warm_up_count);
  return find_keyframe(units, first_frame_, position);
}

Position TrackBuffers::find_history_start(Position position) const {
  const auto& frames = units_.video;
  const Duration history_duration = get_video_history_duration(config_.request.format);
  if (history_duration == 0us || frames.empty() || position <= frames.get_first())
    return find_decode_start(Source::video, position);
  position = std::min(position, frames.get_end() - 1);
  const SourceTime start_time = frames[position].unit.timestamp - history_duration;
  while (position > frames.get_first() && frames[position - 1].unit.timestamp >= start_time) --position;
  return find_keyframe(frames, frames.get_first(), position);
}

Position TrackBuffers::find_replay_start(TrackIndex track, Position position) const {
  const TrackConfig& config = config_.tracks[track];
  // A renderer draws what its analysers have found, so it needs no history.
  if (config.source == Source::video && (config.lane || !config.analyser))
    return find_history_start(position);
  const Position decode_start = find_decode_start(config.source, position);
  const auto& decisions = decisions_[track];
  if (position <= decisions.get_first() || position > decisions.get_end()) return decode_start;
  const uint64_t count =
      std::min<uint64_t>(decisions[position - 1].replay_count, position - decisions.get_first());
  return std::min(decode_start, position - count);
}

Unit TrackBuffers::get_input(TrackIndex track, Position position) const {
  const TrackConfig& config = config_.tracks[track];
  if (!config.input) return units_[config.source][position].unit;
  Unit unit = get_output(*config.input, position).unit;
  // The payload is the input of the stages directly before `track` that have all fallen back. A stage with
  // state would put its content into later results, which are not withheld.
  for (std::optional earlier = config.input;
       earlier && decisions_[*earlier][position].fallback_reason != FallbackReason::none;
       earlier = config_.tracks[*earlier].input) {
    if (config_.tracks[*earlier].stage.privacy) replace_with_silence(unit, config_.request.format);
  }
  return unit;
}

Analysis TrackBuffers::get_analysis(TrackIndex track, Position position) const {
  const std::optional<TrackIndex> analyser = config_.tracks[track].analyser;
  if (!analyser) return {};
  const TrackIndex lane = *analyser + to_integer(position) % config_.tracks[*analyser].get_lane().count;
  const DecisionRecord& decision = decisions_[lane][position];
  FallbackReason reason = get_analysis(lane, position).fallback_reason;
  if (reason == FallbackReason::none) reason = decision.fallback_reason;
  // The analyser could not decode the picture.
  if (reason == FallbackReason::none && (decision.flags & unit_flags::repeated) != 0)
    reason = FallbackReason::stage_error;
  return {reason, reason == FallbackReason::none ? decision.payload : Bytes()};
}

void TrackBuffers::mark_missing_analysis(OutputUnit& output, TrackIndex track, Position position) const {
  output.fallback_reason = get_analysis(track, position).fallback_reason;
  // The renderer could not use the annotation.
  if (output.fallback_reason == FallbackReason::none && output.unit.has_flag(unit_flags::repeated))
    output.fallback_reason = FallbackReason::stage_error;
  if (output.fallback_reason != FallbackReason::none) output.unit.flags |= unit_flags::fallback;
}

std::vector<OutputUnit> TrackBuffers::list_reference_frames(Position position, bool is_restart) const {
  std::vector<OutputUnit> frames;
  const DecisionRecord& decision = decisions_[video_track][position];
  const auto add_frame = [&](Position earlier) -> Unit& {
    frames.push_back({units_.video[earlier].unit, {decision.epoch}, decision.fallback_reason});
    return frames.back().unit;
  };
  if (decision.fallback_reason != FallbackReason::none) {
    const Position start = find_decode_start(Source::video, position);
    if (start == position ||
        (!is_restart && decisions_[video_track][position - 1].fallback_reason != FallbackReason::none))
      return frames;
    for (Position earlier = start; earlier < position; ++earlier) {
      add_frame(earlier).flags |= unit_flags::decode_only | unit_flags::fallback;
    }
  } else if (const auto found = reference_frames_.find(position); found != reference_frames_.end()) {
    for (Position earlier = position - found->second.size();
         const ReferenceResult& reference : found->second) {
      Unit& unit = add_frame(earlier);
      unit.flags = reference.flags | unit_flags::decode_only;
      unit.presentation_offset_us = 0;
      unit.checksum = reference.checksum;
      unit.payload = reference.payload;
      mark_missing_analysis(frames.back(), video_track, earlier++);
    }
  }
  return frames;
}

OutputUnit TrackBuffers::get_output(TrackIndex track, Position position) const {
  const TrackConfig& config = config_.tracks[track];
  OutputUnit output = config.input ? get_output(*config.input, position)
                                   : OutputUnit{.unit = units_[config.source][position].unit};
  const DecisionRecord& decision = decisions_[track][position];
  if (config.analyser) {
    output.unit.flags |= decision.flags & unit_flags::repeated;
    mark_missing_analysis(output, track, position);
  }
  output.epochs.push_back(decision.epoch);
  if (decision.fallback_reason != FallbackReason::none) {
    output.unit.flags |= unit_flags::fallback;
    if (output.fallback_reason == FallbackReason::none) output.fallback_reason = decision.fallback_reason;
    return output;
  }
  const uint8_t inherited_flags =
      output.unit.flags & (unit_flags::fallback | unit_flags::untranslated | unit_flags::repeated);
  output.unit.flags = inherited_flags | (decision.flags & ~unit_flags::continued);
  output.unit.presentation_offset_us = 0;
  output.unit.checksum = decision.checksum;
  output.unit.payload = decision.payload;
  return output;
}

}  // namespace tracksplit
