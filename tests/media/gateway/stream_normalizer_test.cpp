#include "media/gateway/stream_normalizer.h"

#include <gtest/gtest.h>

#include "base/core/program_paths.h"
#include "base/net/event_loop.h"

namespace tracksplit {
namespace {

TEST(StreamNormalizerTest, PauseOfTheIngestIsNoPauseOfTheEncoder) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {});
  ConverterPool pool{launcher, get_program_directory() / converter_program_name, 8};
  size_t frame_count = 0;
  StreamNormalizer normalizer(pool,
                              {.on_frame = [&](const MediaFrame&) { ++frame_count; }, .on_ready = [] {}});
  for (int index = 0; index < 100; ++index) {
    // The process does not run from 1 s to 3 s.
    const Duration time = index * 40ms;
    const Instant now(time < 1s ? time : std::max<Duration>(time, 3s));
    const Instant observed_time = now - (time < 1s ? 0s : 2s);
    normalizer.handle_tick(now, observed_time);
    normalizer.add_frame({.is_keyframe = index == 0, .is_recovery_point = index == 0, .decode_time = time},
                         now, observed_time);
    normalizer.emit_frames();
  }
  EXPECT_EQ(frame_count, 100);
  EXPECT_EQ(pool.reserved_cores, 0);
}

TEST(StreamNormalizerTest, RestartsAreLimitedPerSourceAndExpire) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {});
  ConverterPool pool{launcher, get_program_directory() / converter_program_name, 64};
  StreamNormalizer normalizer(pool, {.on_frame = [](const MediaFrame&) {}, .on_ready = [] {}});
  Duration time{};
  Instant observed_time;
  // The loop never runs, so every converter reaches its timeout for an answer.
  const auto fail_converters = [&] {
    for (int index = 0; index < 5; ++index, time += 24ms) {
      normalizer.add_frame({.codec = Codec::hevc, .is_recovery_point = true, .decode_time = time},
                           Instant(time), observed_time);
      normalizer.add_frame({.source = Source::audio, .codec = Codec::mpeg_audio, .decode_time = time},
                           Instant(time), observed_time);
    }
    // The second failure is that of the replay.
    for (int count = 0; count < 2; ++count) {
      normalizer.handle_tick(Instant(time), observed_time);
      normalizer.handle_tick(Instant(time), observed_time += 30s);
      normalizer.emit_frames();
    }
    return normalizer.take_converter_restart();
  };
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(fail_converters());
  observed_time += 10min;
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(fail_converters());
  EXPECT_THROW(fail_converters(), MediaError);
}

}  // namespace
}  // namespace tracksplit
