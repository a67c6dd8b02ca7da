#pragma once

#include <fmt/format.h>

#include "channel/merge/merge_state.h"

namespace tracksplit {

/// Writes the log of a channel with the tracks video, denoise, captions, translate.es and translate.fr.
class ChannelLogBuilder {
 public:
  static constexpr TrackIndex denoise = 1;
  static constexpr TrackIndex captions = 2;
  static constexpr TrackIndex spanish = 3;
  static constexpr TrackIndex french = 4;

  static ChannelConfig make_config() {
    return {.request = {.rates = {{33'333us}, {20ms}}},
            .tracks = {{"video", Source::video},
                       {"denoise", Source::audio},
                       {"captions", Source::audio, denoise},
                       {"translate.es", Source::audio, denoise},
                       {"translate.fr", Source::audio, denoise}},
            .outputs = {{"es", spanish, captions}, {"fr", french, captions}}};
  }

  explicit ChannelLogBuilder(ChannelConfig channel_config = make_config())
      : config(std::move(channel_config)), state(config) {}

  void append(Record record) {
    state.apply_record(records.emplace_back(std::move(record)), releases);
    release_counts.push_back(releases.size());
  }

  void add_unit(Source source, Duration timestamp, Duration duration, bool is_keyframe = false) {
    const Position position = state.get_buffers().get_units()[source].get_end();
    append(UnitRecord{position,
                      {.source = source,
                       .flags = is_keyframe ? unit_flags::keyframe : uint8_t{0},
                       .sequence = to_integer(position),
                       .timestamp = SourceTime(timestamp),
                       .duration_us = static_cast<uint32_t>(duration.count()),
                       .payload = Bytes::copy_from(fmt::format("raw{}", position))}});
  }

  bool has_input(TrackIndex track) const {
    return state.get_buffers().get_watermark(track) < state.get_buffers().get_input_end(track);
  }

  /// Decides the track's next unit, after a grant if it has no lease.
  void process(TrackIndex track) {
    const Position position = state.get_buffers().get_watermark(track);
    uint8_t flags = state.get_buffers().get_input(track, position).flags & unit_flags::keyframe;
    if (state.get_lease(track).epoch == Epoch{}) {
      append(GrantRecord{track, {Term{1}, ++grant_count_}, NodeId{1}, position});
      if (track == video_track) flags = unit_flags::keyframe;
    }
    append(DecisionRecord{
        .track = track,
        .flags = flags,
        .position = position,
        .epoch = state.get_lease(track).epoch,
        .payload = Bytes::copy_from(fmt::format("{}{}", config.tracks[track].name, position))});
  }

  void fall_back(TrackIndex track) {
    append(DecisionRecord{.track = track,
                          .fallback_reason = FallbackReason::deadline,
                          .position = state.get_buffers().get_watermark(track)});
  }

  void process_all(const std::vector<TrackIndex>& tracks = {video_track, denoise, captions, spanish,
                                                            french}) {
    for (const TrackIndex track : tracks) {
      while (has_input(track)) process(track);
    }
  }

  std::vector<Bundle> get_bundles(uint8_t output_index) const {
    std::vector<BundleVideo> videos;
    std::vector<Bundle> bundles;
    for (const Release& release : releases) {
      if (const auto* video = std::get_if<VideoRelease>(&release)) videos.push_back(video->video);
      if (const auto* audio = std::get_if<AudioRelease>(&release);
          audio != nullptr && audio->output_index == output_index) {
        bundles.push_back({audio->bundle, audio->audio, videos.at(audio->bundle)});
      }
    }
    return bundles;
  }

  ChannelConfig config;
  MergeState state;
  std::vector<Record> records;
  std::vector<Release> releases;
  /// The size of `releases` after each record.
  std::vector<size_t> release_counts;

 private:
  uint32_t grant_count_ = 0;
};

}  // namespace tracksplit
