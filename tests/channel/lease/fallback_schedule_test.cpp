#include "channel/lease/fallback_schedule.h"

#include <gtest/gtest.h>

#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

TEST(FallbackSchedule, AwaitedCaptionsFallBackAfterTheirAudioAndWithinTheOutputDelay) {
  constexpr TrackIndex dub = 1;
  constexpr TrackIndex subtitles = 2;
  const ChannelConfig config{
      .tracks = {{"video"},
                 {"dub", Source::audio, {}, {.max_latency = 9s, .max_replay_time = 1s}},
                 {"subtitles", Source::audio, dub, {.max_latency = 1s}}},
      .outputs = {{"es", dub, subtitles, true}}};
  const LeaseTiming timing;
  const FallbackSchedule schedule(config, subtitles, timing);
  for (const Duration delay : {schedule.get_stall_deadline(), schedule.get_passthrough_delay()}) {
    EXPECT_GT(delay, FallbackSchedule(config, dub, timing).get_deadline());
    EXPECT_LT(delay, compute_output_delay(config, config.outputs[0]));
  }
}

}  // namespace
}  // namespace tracksplit
