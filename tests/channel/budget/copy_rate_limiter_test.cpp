#include "channel/budget/copy_rate_limiter.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class CopyRateLimiterTest : public testing::Test {
 protected:
  /// Offers 20 MB a second, and returns the megabytes that are sent.
  double send_for(Duration duration, bool is_congested) {
    constexpr size_t chunk_size = 200'000;
    double size = 0;
    for (const Instant end_time = now + duration; now < end_time; now += 10ms) {
      limiter.update_limit(now, is_congested);
      if (!limiter.has_capacity()) continue;
      limiter.record_sent_bytes(chunk_size);
      size += chunk_size;
    }
    return size / 1e6;
  }

  CopyRateLimiter limiter;
  Instant now{1h};
};

TEST_F(CopyRateLimiterTest, HalvesTheMeasuredRateAtCongestionAndThenRecovers) {
  EXPECT_EQ(send_for(5s, false), 100);
  send_for(100ms, true);
  EXPECT_NEAR(send_for(1s, false), 12, 1);
  send_for(2s, false);
  EXPECT_EQ(send_for(1s, false), 20);
}

TEST_F(CopyRateLimiterTest, KeepsAMinimumRateDuringCongestion) {
  send_for(10s, true);
  EXPECT_NEAR(send_for(10s, true), 5.2, 0.3);
}

}  // namespace
}  // namespace tracksplit
