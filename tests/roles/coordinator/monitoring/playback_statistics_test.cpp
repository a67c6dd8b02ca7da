#include "roles/coordinator/monitoring/playback_statistics.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr ChannelId channel{1};

TEST(PlaybackStatistics, CountsHlsViewersByWhatIsServedOrReportedWhicheverIsMore) {
  PlaybackStatistics statistics;
  Instant now;
  const auto watch = [&](Duration duration, int served_count, int reporting_count) {
    for (const Instant end = now + duration; now < end; now += 500ms) {
      statistics.add_activity(
          channel, {.hls_served_time = served_count * 500ms, .hls_watch_time = reporting_count * 500ms}, now);
    }
    return statistics.estimate_hls_viewers(channel);
  };
  EXPECT_EQ(watch(13s, 7, 0), 7);
  EXPECT_EQ(watch(63s, 3, 900), 900);
  EXPECT_EQ(statistics.estimate_hls_viewers(ChannelId{2}), 0);
  statistics.advance_time(now + 63s);
  EXPECT_EQ(statistics.estimate_hls_viewers(channel), 0);
}

TEST(PlaybackStatistics, DescribesTheLastMinuteAndCountsEverything) {
  PlaybackStatistics statistics;
  statistics.add_activity(channel, {.watch_time = 30s, .start_count = 1, .startup_time = 9s}, Instant());
  statistics.add_activity(channel,
                          {.watch_time = 1h,
                           .start_count = 2,
                           .startup_time = 600ms,
                           .freeze_count = 3,
                           .freeze_time = 36s,
                           .delay_count = 4,
                           .delay = 800ms},
                          Instant(70s));
  statistics.advance_time(Instant(72s));
  const nlohmann::json expected{
      {"startup_ms", 300}, {"player_delay_ms", 200}, {"freezes_per_hour", 3}, {"frozen_ratio", 0.01}};
  EXPECT_EQ(statistics.describe_playback(channel), expected);
  EXPECT_EQ(statistics.describe_playback(ChannelId{2}), nlohmann::json::object());
  EXPECT_EQ(statistics.get_counters()["player_start_count"], 3);
}

}  // namespace
}  // namespace tracksplit
