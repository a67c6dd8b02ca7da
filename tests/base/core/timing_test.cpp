#include "base/core/timing.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(Timing, TimeoutsFollowJitterWithinBounds) {
  const std::vector<std::array<Duration, 3>> cases{
      {0ms, 70ms, 250ms}, {40ms, 90ms, 250ms}, {100ms, 150ms, 300ms}, {10s, 250ms, 500ms}};
  for (const auto& [jitter, expected_suspicion_timeout, expected_failure_timeout] : cases) {
    EXPECT_EQ(Timing{}.get_suspicion_timeout(jitter), expected_suspicion_timeout);
    EXPECT_EQ(Timing{}.get_failure_timeout(jitter), expected_failure_timeout);
  }
}

TEST(JitterEstimator, IgnoresOneOutlierFollowsRepeatedLatenessAndForgetsIt) {
  JitterEstimator estimator;
  const Instant start(100s);
  estimator.add_sample(start, 200ms);
  EXPECT_EQ(estimator.get_jitter(start), 0ms);
  estimator.add_sample(start, 60ms);
  estimator.add_sample(start, 1ms);
  EXPECT_EQ(estimator.get_jitter(start), 90ms);
  EXPECT_EQ(estimator.get_jitter(start + 5s), 45ms);
  EXPECT_EQ(estimator.get_jitter(start + 10s), 0ms);
}

}  // namespace
}  // namespace tracksplit
