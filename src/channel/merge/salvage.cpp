#include "channel/merge/salvage.h"

#include "channel/merge/merge_state.h"

namespace tracksplit {

std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units) {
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
    (video != nullptr ? video->bundle : std::get<AudioRelease>(release).bundle) += first_salvage_bundle;
  }
  return releases;
}

}  // namespace tracksplit
