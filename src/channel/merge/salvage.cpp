#include "channel/merge/salvage.h"

#include "channel/merge/merge_state.h"

namespace tracksplit {
namespace {

std::vector<Release> merge_as_fallback(const ChannelConfig& config, const std::vector<Unit>& units,
                                       BundleIndex first_bundle, bool is_complete) {
  MergeState state(config);
  const TrackBuffers& buffers = state.get_buffers();
  std::vector<Release> releases;
  for (const Unit& unit : units) {
    const auto& window = buffers.get_units()[unit.source];
    if (unit.source == Source::audio || !window.empty() || unit.has_flag(unit_flags::keyframe))
      state.apply_record(UnitRecord{window.get_end(), unit}, releases);
  }
  if (is_complete) state.apply_record(EndRecord{}, releases);
  for (bool has_decided = true; std::exchange(has_decided, false) && !state.get_outputs().is_finished;) {
    for (size_t track = 0; track < config.tracks.size(); ++track) {
      if (buffers.get_watermark(track) >= buffers.get_input_end(track)) continue;
      has_decided = true;
      state.apply_record(DecisionRecord{.track = static_cast<TrackIndex>(track),
                                        .fallback_reason = FallbackReason::salvage,
                                        .position = buffers.get_watermark(track)},
                         releases);
    }
  }
  if (is_complete) releases.pop_back();
  for (Release& release : releases) {
    auto* video = std::get_if<VideoRelease>(&release);
    (video != nullptr ? video->bundle : std::get<AudioRelease>(release).bundle) += first_bundle;
  }
  return releases;
}

}  // namespace

std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units,
                                   BundleIndex first_bundle) {
  return merge_as_fallback(config, units, first_bundle, /*is_complete=*/true);
}

std::vector<Release> build_salvage_prefix(const ChannelConfig& config, const std::vector<Unit>& units,
                                          BundleIndex first_bundle) {
  return merge_as_fallback(config, units, first_bundle, /*is_complete=*/false);
}

std::vector<Release> build_salvage_tail(const ChannelConfig& config, const std::vector<Unit>& units,
                                        BundleIndex first_bundle) {
  PerSource<std::optional<SourceTime>> last_timestamps;
  for (const Release& release : build_salvage_prefix(config, units, 0)) {
    const auto* video = std::get_if<VideoRelease>(&release);
    for (const OutputUnit& output :
         video != nullptr ? video->video.frames : std::get<AudioRelease>(release).audio.packets)
      last_timestamps[output.unit.source] = output.unit.timestamp;
  }
  const std::vector<Unit> tail_units = list_later_units(units, last_timestamps);
  return tail_units.empty() ? std::vector<Release>{} : build_salvage(config, tail_units, first_bundle);
}

std::vector<Unit> list_later_units(const std::vector<Unit>& units,
                                   const PerSource<std::optional<SourceTime>>& last_timestamps) {
  std::vector<Unit> result;
  std::vector<Unit> later_units;
  for (const Unit& unit : units) {
    if (unit.timestamp > last_timestamps[unit.source] && !unit.has_flag(unit_flags::decode_only)) {
      later_units.push_back(unit);
    } else if (unit.source == Source::video) {
      if (unit.has_flag(unit_flags::keyframe)) result.clear();
      result.emplace_back(unit).flags |= unit_flags::decode_only;
    }
  }
  const auto next_frame = std::ranges::find(later_units, Source::video, &Unit::source);
  if (next_frame == later_units.end() || next_frame->has_flag(unit_flags::keyframe)) result.clear();
  std::ranges::move(later_units, std::back_inserter(result));
  return result;
}

RemainingUnits find_remaining_units(const OutputProgress& progress, const UnitWindows& units,
                                    PerSource<SourceTime> gap_until, BundleIndex origin) {
  const auto has_flag = [&](Position frame, uint8_t flag) {
    return units.video.contains(frame) && units.video[frame].unit.has_flag(flag);
  };
  PerSource<Position> start = progress.slowest_positions;
  while (has_flag(start.video, unit_flags::decode_only)) ++start.video;
  BundleIndex bundle = 0;
  if (!progress.outputs.empty())
    bundle = std::ranges::min(progress.outputs, {}, &OutputCursor::next_bundle).next_bundle;
  // The pairing depends only on timestamps, so it yields the bundles that any leader has released.
  for (; bundle < origin; ++bundle) {
    const auto end = find_bundle_end(units, start, gap_until);
    if (!end) return {};
    start = *end;
  }

  RemainingUnits remaining;
  if (units.video.contains(start.video)) {
    Position position = start.video;
    while (position > units.video.get_first() && !has_flag(position, unit_flags::keyframe)) --position;
    for (; position < start.video; ++position)
      remaining.references.emplace_back(units.video[position].unit).flags |= unit_flags::decode_only;
  }
  while (units.video.contains(start.video) || units.audio.contains(start.audio)) {
    const bool is_video_next = !units.audio.contains(start.audio) ||
                               (units.video.contains(start.video) &&
                                units.video[start.video].index < units.audio[start.audio].index);
    const Source source = is_video_next ? Source::video : Source::audio;
    remaining.units.push_back(units[source][start[source]++].unit);
  }
  return remaining;
}

}  // namespace tracksplit
