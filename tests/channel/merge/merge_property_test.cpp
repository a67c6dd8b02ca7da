// Seeded properties of pairing, watermarks and checkpoints over irregular sources and decision orders.

#include <gtest/gtest.h>

#include <random>

#include "channel/merge/channel_log_builder.h"

namespace tracksplit {
namespace {

using Log = ChannelLogBuilder;
constexpr uint64_t seed_count = 200;

struct Media {
  PerSource<std::vector<Duration>> timestamps;
  PerSource<Duration> durations;
};

/// 15 to 60 frames per second, with timestamp jitter, dropped units and a late start.
Media generate_media(uint64_t seed) {
  std::mt19937_64 random(seed);
  Media media{
      .durations = {Duration(1'000'000 / (15 + random() % 46)), Duration(10'000 + random() % 30'000)}};
  for (const Source source : all_sources) {
    for (Duration time(random() % 300'000); time < 6s; time += media.durations[source]) {
      if (random() % 40 == 0) time += Duration(random() % 400'000);
      media.timestamps[source].push_back(time + Duration(random() % 2000));
    }
  }
  return media;
}

/// Logs `media` with a seeded interleaving of units, gaps, decisions, fallbacks and checkpoints.
void write_log(Log& log, const Media& media, uint64_t seed) {
  std::mt19937_64 random(seed);
  PerSource<size_t> next{};
  while (!log.state.get_outputs().is_finished) {
    const Source source = all_sources[random() % 2];
    const auto track = static_cast<TrackIndex>(random() % log.config.tracks.size());
    const uint64_t choice = random() % 100;
    if (choice < 20 && next[source] < media.timestamps[source].size()) {
      const Duration timestamp = media.timestamps[source][next[source]];
      if (choice < 3) {
        log.append(GapRecord{source, SourceTime(timestamp)});
      } else {
        log.add_unit(source, timestamp, media.durations[source],
                     source == Source::video && next[source] % 25 == 0);
        ++next[source];
      }
    } else if (log.has_input(track)) {
      choice < 23 ? log.fall_back(track) : log.process(track);
    } else if (next.video == media.timestamps.video.size() && next.audio == media.timestamps.audio.size() &&
               !log.state.get_input().is_ended) {
      log.append(EndRecord{});
    }
    if (random() % 200 == 0) log.append(log.state.create_checkpoint());
  }
}

std::vector<std::pair<size_t, size_t>> get_shape(const std::vector<Bundle>& bundles) {
  std::vector<std::pair<size_t, size_t>> shape;
  shape.reserve(bundles.size());
  for (const Bundle& bundle : bundles)
    shape.emplace_back(!bundle.video.frames.empty(), bundle.audio.packets.size());
  return shape;
}

TEST(MergeProperty, EveryUnitAppearsOnceInOrderWithinTheSkewLimit) {
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    SCOPED_TRACE(seed);
    const Media media = generate_media(seed);
    Log log;
    write_log(log, media, seed);
    for (const uint8_t output_index : {0, 1}) {
      PerSource<std::vector<Duration>> seen;
      std::vector<Duration> seen_captions;
      for (const Bundle& bundle : log.get_bundles(output_index)) {
        const Unit* frame = bundle.video.frames.empty() ? nullptr : &bundle.video.frames.back().unit;
        if (frame != nullptr) seen.video.push_back(frame->timestamp.time_since_epoch());
        for (const OutputUnit& packet : bundle.audio.packets) {
          seen.audio.push_back(packet.unit.timestamp.time_since_epoch());
          ASSERT_TRUE(frame == nullptr || std::chrono::abs(packet.unit.timestamp - frame->timestamp) <= 40ms);
        }
        for (const OutputUnit& caption : bundle.audio.captions) {
          seen_captions.push_back(caption.unit.timestamp.time_since_epoch());
        }
      }
      ASSERT_EQ(seen, media.timestamps);
      ASSERT_EQ(seen_captions, media.timestamps.audio);
    }
  }
}

TEST(MergeProperty, PairingDoesNotDependOnArrivalOrder) {
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    Log first;
    Log second;
    write_log(first, generate_media(seed), seed);
    write_log(second, generate_media(seed), seed + seed_count);
    ASSERT_EQ(get_shape(first.get_bundles(0)), get_shape(second.get_bundles(1))) << "seed=" << seed;
  }
}

/// Every field, including what a pointer refers to.
std::string encode_releases(std::span<const Release> releases) {
  std::string text;
  const auto append_field = [&](const auto& field) {
    if constexpr (requires { field.use_count(); }) {
      text += encode_to_bytes(*field).as_text();
    } else {
      text += encode_to_bytes(field).as_text();
    }
  };
  for (const Release& release : releases) {
    append_field(release.index());
    std::visit([&](const auto& value) { boost::pfr::for_each_field(value, append_field); }, release);
  }
  return text;
}

TEST(MergeProperty, FramesThatAreKeptAsHistoryChangeNoBundle) {
  ChannelConfig config = Log::make_config();
  config.request.format = MediaFormat::h264_aac;
  for (uint64_t seed = 0; seed < seed_count / 4; ++seed) {
    Log without_history;
    Log with_history(config);
    write_log(without_history, generate_media(seed), seed);
    write_log(with_history, generate_media(seed), seed);
    ASSERT_TRUE(encode_releases(with_history.releases) == encode_releases(without_history.releases))
        << "seed=" << seed;
  }
}

TEST(MergeProperty, ReplayFromAnyCheckpointReleasesTheSameBytes) {
  size_t checkpoint_count = 0;
  for (uint64_t seed = 0; seed < seed_count / 4; ++seed) {
    Log log;
    write_log(log, generate_media(seed), seed);
    for (LogIndex index{1}; index <= LogIndex{log.records.size()}; ++index) {
      const auto* checkpoint = std::get_if<CheckpointRecord>(&log.records[to_integer(index) - 1]);
      if (checkpoint == nullptr) continue;
      ++checkpoint_count;
      MergeState state(log.config, index, *checkpoint);
      std::vector<Release> releases;
      while (state.get_next_index() <= LogIndex{log.records.size()})
        state.apply_record(log.records[to_integer(state.get_next_index()) - 1], releases);
      const auto expected =
          std::span(std::as_const(log.releases)).subspan(log.release_counts[to_integer(index) - 1]);
      ASSERT_TRUE(encode_releases(releases) == encode_releases(expected))
          << "seed=" << seed << " index=" << to_integer(index);
    }
  }
  EXPECT_GT(checkpoint_count, 100);
}

}  // namespace
}  // namespace tracksplit
