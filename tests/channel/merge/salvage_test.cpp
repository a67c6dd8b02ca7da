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

TEST(Salvage, FewerUnitsYieldTheSameBundlesUpToTheLastFrames) {
  ChannelLogBuilder log;
  for (Duration time{}; time < 600ms; time += 10ms) {
    if (time % 30ms == 0ms) log.add_unit(Source::video, time, 30ms, time % 240ms == 0ms);
    if (time % 20ms == 0ms) log.add_unit(Source::audio, time, 20ms);
  }
  std::vector<Unit> units;
  units.reserve(log.records.size());
  for (const Record& record : log.records) units.push_back(std::get<UnitRecord>(record).unit);
  const ChannelConfig config = ChannelLogBuilder::make_config();
  const auto encode_parts = [](const std::vector<Release>& releases) {
    std::map<std::pair<BundleIndex, int>, Bytes> parts;
    for (const Release& release : releases) {
      if (const auto* video = std::get_if<VideoRelease>(&release)) {
        parts[{video->bundle, -1}] = encode_to_bytes(video->video);
      } else {
        const auto& audio = std::get<AudioRelease>(release);
        parts[{audio.bundle, audio.output_index}] = encode_to_bytes(audio.audio);
      }
    }
    return parts;
  };
  const auto expected = encode_parts(build_salvage(config, units, 0));
  for (; !units.empty(); units.pop_back()) {
    const auto parts = encode_parts(build_salvage_prefix(config, units, 0));
    for (const auto& [key, part] : parts) EXPECT_TRUE(part == expected.at(key)) << units.size();
    const size_t frame_count = std::ranges::count(units, Source::video, &Unit::source);
    EXPECT_GE(parts.size() / (config.outputs.size() + 1) + 2, frame_count);
  }
}

TEST(Salvage, LiveSalvageHoldsTheUnitsOfTheBundlesFromItsOrigin) {
  ChannelLogBuilder log;
  UnitWindows units;
  for (Duration time{}; time < 1s; time += 10ms) {
    if (time % 30ms == 0ms && (time < 300ms || time > 500ms))
      log.add_unit(Source::video, time, 30ms, time % 240ms == 0ms);
    if (time % 20ms == 0ms) log.add_unit(Source::audio, time, 20ms);
  }
  for (const Record& record : log.records) {
    const Unit& unit = std::get<UnitRecord>(record).unit;
    units[unit.source].push_back({unit, LogIndex(units.video.size() + units.audio.size())});
  }
  log.append(EndRecord{});
  log.process_all();
  const auto list_timestamps = [](const std::vector<Release>& releases, BundleIndex first_bundle) {
    PerSource<std::vector<SourceTime>> timestamps;
    for (const Release& release : releases) {
      const auto* video = std::get_if<VideoRelease>(&release);
      if (video != nullptr && video->bundle >= first_bundle && !video->video.frames.empty()) {
        EXPECT_TRUE(first_bundle < first_salvage_bundle || !timestamps.video.empty() ||
                    video->video.is_independent());
        timestamps.video.push_back(video->timestamp);
      }
      const auto* audio = std::get_if<AudioRelease>(&release);
      if (audio == nullptr || audio->bundle < first_bundle || audio->output_index != 0) continue;
      for (const OutputUnit& packet : audio->audio.packets) timestamps.audio.push_back(packet.unit.timestamp);
    }
    return timestamps;
  };
  for (BundleIndex origin = 0; origin <= log.get_bundles(0).size(); ++origin) {
    auto [salvaged, remaining] =
        find_remaining_units({}, units, {SourceTime::max(), SourceTime::max()}, origin);
    std::ranges::move(remaining, std::back_inserter(salvaged));
    EXPECT_EQ(list_timestamps(build_salvage(log.config, salvaged), first_salvage_bundle),
              list_timestamps(log.releases, origin))
        << "origin=" << origin;
  }
}

TEST(Salvage, CopyThatLacksAFrameBeforeTheOriginRepeatsNoPacket) {
  // The viewer's bundle 0 had both packets, and a frame that this copy lacks.
  UnitWindows units;
  for (const Duration timestamp : {0ms, 20ms})
    units.audio.push_back({{.source = Source::audio, .timestamp = SourceTime(timestamp)}});
  EXPECT_TRUE(find_remaining_units({}, units, {SourceTime::min(), SourceTime::min()}, 1).units.empty());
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
