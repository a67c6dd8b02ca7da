#include "channel/merge/salvage.h"

#include "channel/merge/merge_state.h"

namespace tracksplit {

std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units,
                                   BundleIndex first_bundle) {
  MergeState state(config);
  const TrackBuffers& buffers = state.get_buffers();
  std::vector<Release> releases;
  for (const Unit& unit : units) {
    const auto& window = buffers.get_units()[unit.source];
    if (unit.source == Source::audio || !window.empty() || unit.has_flag(unit_flags::keyframe))
      state.apply_record(UnitRecord{window.get_end(), unit}, releases);
  }
  state.apply_record(EndRecord{}, releases);
  while (!state.get_outputs().is_finished) {
    for (size_t track = 0; track < config.tracks.size(); ++track) {
      if (buffers.get_watermark(track) >= buffers.get_input_end(track)) continue;
      state.apply_record(DecisionRecord{.track = static_cast<TrackIndex>(track),
                                        .fallback_reason = FallbackReason::salvage,
                                        .position = buffers.get_watermark(track)},
                         releases);
    }
  }
  releases.pop_back();
  for (Release& release : releases) {
    auto* video = std::get_if<VideoRelease>(&release);
    (video != nullptr ? video->bundle : std::get<AudioRelease>(release).bundle) += first_bundle;
  }
  return releases;
}

std::vector<Release> build_live_salvage(const ChannelConfig& config, const OutputProgress& progress,
                                        const UnitWindows& units, BundleIndex origin) {
  const auto has_flag = [&](Position frame, uint8_t flag) {
    return units.video.contains(frame) && units.video[frame].unit.has_flag(flag);
  };
  PerSource<Position> start = progress.slowest_positions;
  while (has_flag(start.video, unit_flags::decode_only)) ++start.video;
  // The pairing depends only on timestamps, so it yields the bundles that any leader has released.
  const auto find_end = [&] { return find_bundle_end(units, start, {SourceTime::max(), SourceTime::max()}); };
  BundleIndex bundle = 0;
  if (!progress.outputs.empty())
    bundle = std::ranges::min(progress.outputs, {}, &OutputCursor::next_bundle).next_bundle;
  for (auto end = find_end(); end && bundle < origin; ++bundle, end = find_end()) start = *end;
  if (!find_end()) return {};

  std::vector<Unit> rest;
  Position position = start.video;
  while (position > units.video.get_first() && !has_flag(position, unit_flags::keyframe)) --position;
  for (; position < units.video.get_end(); ++position) {
    rest.push_back(units.video[position].unit);
    if (position < start.video) rest.back().flags |= unit_flags::decode_only;
  }
  for (position = start.audio; position < units.audio.get_end(); ++position)
    rest.push_back(units.audio[position].unit);
  return build_salvage(config, rest, get_live_salvage_start(origin));
}

}  // namespace tracksplit
