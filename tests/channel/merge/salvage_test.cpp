#include "channel/merge/salvage.h"

#include <gtest/gtest.h>

#include "channel/merge/channel_log_builder.h"

namespace tracksplit {
namespace {

/// Four frames, of which the second is the keyframe, each with one packet.
std::vector<Unit> make_units() {
  std::vector<Unit> units;
  for (uint64_t sequence = 0; sequence < 4; ++sequence) {
    for (const Source source : all_sources) {
      units.push_back({.source = source,
                       .flags = sequence == 1 ? unit_flags::keyframe : uint8_t{0},
                       .sequence = sequence,
                       .timestamp = SourceTime(50ms * sequence),
                       .duration_us = 50'000,
                       .payload = Bytes::copy_from("raw")});
    }
  }
  return units;
}

TEST(Salvage, StartsAtAKeyframeAndMarksEveryUnit) {
  const ChannelConfig config = ChannelLogBuilder::make_config();
  PerSource<std::vector<uint64_t>> sequences;
  const auto add_units = [&](const std::vector<OutputUnit>& outputs) {
    for (const OutputUnit& output : outputs) {
      EXPECT_EQ(output.fallback_reason, FallbackReason::salvage);
      EXPECT_EQ(output.unit.payload.as_text(), "raw");
      sequences[output.unit.source].push_back(output.unit.sequence);
    }
  };
  BundleIndex next_bundle = first_salvage_bundle;
  for (const Release& release : build_salvage(config, make_units())) {
    if (const auto* video = std::get_if<VideoRelease>(&release)) {
      EXPECT_EQ(video->bundle, next_bundle++);
      add_units(video->video.frames);
    } else if (const auto& audio = std::get<AudioRelease>(release); audio.output_index == 0) {
      add_units(audio.audio.packets);
    }
  }
  EXPECT_EQ(sequences.video, (std::vector<uint64_t>{1, 2, 3}));
  EXPECT_EQ(sequences.audio, (std::vector<uint64_t>{0, 1, 2, 3}));
}

TEST(Salvage, WithholdsTheInputOfPrivacyStages) {
  ChannelConfig config = ChannelLogBuilder::make_config();
  for (const TrackIndex track : {video_track, ChannelLogBuilder::denoise})
    config.tracks[track].stage.privacy = true;
  size_t private_frame_count = 0;
  size_t packet_count = 0;
  for (const Release& release : build_salvage(config, make_units())) {
    if (const auto* video = std::get_if<VideoRelease>(&release)) {
      private_frame_count += video->is_private ? video->video.frames.size() : 0;
      continue;
    }
    for (const OutputUnit& packet : std::get<AudioRelease>(release).audio.packets) {
      ++packet_count;
      EXPECT_TRUE(packet.unit.has_flag(unit_flags::withheld));
      EXPECT_TRUE(packet.unit.payload.empty());
    }
  }
  EXPECT_EQ(private_frame_count, 3);
  EXPECT_EQ(packet_count, 8);
}

}  // namespace
}  // namespace tracksplit
