#include "roles/ingest/rate_enforcer.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class RateEnforcerTest : public testing::Test {
 protected:
  RateEnforcerTest() { enforcer.set_reserved_rates({.video = {40ms, 1000}, .audio = {20ms, 64}}); }

  /// Sends video with a keyframe of half the bytes every 2 s. Returns the first request for higher rates.
  std::optional<PerSource<SourceRate>> send_video(Duration duration, Duration interval, size_t kbps,
                                                  int speed = 1) {
    const size_t group_size = kbps * 250;
    const int64_t group_frame_count = 2s / interval;
    for (int64_t index = 0; index < duration / interval; ++index) {
      const size_t size = group_size / 2 / (index % group_frame_count == 0 ? 1 : group_frame_count - 1);
      enforcer.add_unit({.timestamp = timestamp += interval, .payload = payload.slice(0, size)},
                        now += interval / speed);
      if (auto rates = enforcer.find_needed_rates(max_kbps)) return rates;
    }
    return std::nullopt;
  }

  RateEnforcer enforcer;
  PerSource<uint32_t> max_kbps{UINT32_MAX, UINT32_MAX};
  const Bytes payload = Bytes::allocate(max_payload_size);
  SourceTime timestamp;
  Instant now;
};

TEST_F(RateEnforcerTest, ToleratesKeyframesBurstsAndASlightExcess) {
  EXPECT_FALSE(send_video(10min, 40ms, 1100));
  EXPECT_FALSE(send_video(2s, 40ms, 2500));
  EXPECT_FALSE(send_video(1min, 80ms, 1000));
  EXPECT_FALSE(enforcer.is_throttled(now));
}

TEST_F(RateEnforcerTest, BacklogIsNoExcessButUnendingSpeedIsThrottled) {
  EXPECT_FALSE(send_video(70s, 40ms, 1000, 8));
  EXPECT_FALSE(enforcer.is_throttled(now));
  EXPECT_FALSE(send_video(5min, 40ms, 1000, 8));
  EXPECT_TRUE(enforcer.is_throttled(now));
}

TEST_F(RateEnforcerTest, MeasuresAHigherBitRateAfterAnHourAtALowRate) {
  EXPECT_FALSE(send_video(60min, 40ms, 100));
  const PerSource<SourceRate> rates = send_video(3s, 40ms, 6000).value();
  EXPECT_EQ(rates.video.unit_interval, 40ms);
  EXPECT_NEAR(rates.video.kbps, 6000, 100);
  enforcer.set_reserved_rates(rates);
  EXPECT_FALSE(send_video(5min, 40ms, 6000));
  EXPECT_FALSE(enforcer.is_throttled(now));
}

TEST_F(RateEnforcerTest, MeasuresAHigherFrameRate) {
  EXPECT_EQ(send_video(2s, 20ms, 1000).value().video, (SourceRate{20ms, 1000}));
}

TEST_F(RateEnforcerTest, RateNearTheTokenLimitReservesTheLimit) {
  max_kbps.video = 5800;
  EXPECT_EQ(send_video(3s, 40ms, 6000).value().video.kbps, 5800);
  EXPECT_GT(enforcer.find_needed_rates({4000, 4000}).value().video.kbps, 4000);
}

}  // namespace
}  // namespace tracksplit
