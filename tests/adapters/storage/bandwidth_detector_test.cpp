#include "adapters/storage/bandwidth_detector.h"

#include <gtest/gtest.h>

#include <optional>

namespace tracksplit::storage {
namespace {

/// Group commits of 100 bytes per microsecond, on a disk that was fast. Returns the time until a detection.
std::optional<Duration> run_commits(Duration latency, int64_t bytes_per_microsecond) {
  BandwidthDetector detector;
  Duration duration = 1ms;
  detector.add_commit(100'000, duration);
  for (Duration time{}; time < 10s;) {
    const int64_t size = 100 * duration.count();
    duration = latency + Duration(size / bytes_per_microsecond);
    time += duration;
    if (detector.add_commit(size, duration)) return time;
  }
  return std::nullopt;
}

TEST(BandwidthDetectorTest, DetectsAShortageBeforeTheQueueTakesASecondToWrite) {
  for (const int64_t bandwidth : {10, 25, 50, 90}) {
    const std::optional<Duration> time = run_commits(1ms, bandwidth);
    ASSERT_TRUE(time) << "bandwidth=" << bandwidth;
    EXPECT_LT(*time * (100 - bandwidth) / bandwidth, 1100ms) << "bandwidth=" << bandwidth;
  }
}

TEST(BandwidthDetectorTest, LimitLastsWhileOtherWritesMakeTheRateVary) {
  BandwidthDetector detector;
  EXPECT_FALSE(detector.add_commit(100'000, 50ms));
  EXPECT_TRUE(detector.add_commit(200'000, 160ms));
  EXPECT_TRUE(detector.add_commit(300'000, 150ms));
  EXPECT_FALSE(detector.add_commit(10'000, 150ms)) << "a smaller commit that takes as long shows a latency";
}

TEST(BandwidthDetectorTest, IgnoresLatency) {
  for (const Duration latency : {1ms, 50ms, 300ms, 800ms}) EXPECT_FALSE(run_commits(latency, 1000));
}

}  // namespace
}  // namespace tracksplit::storage
