#include "adapters/storage/bandwidth_estimator.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "roles/coordinator/nodes/load_signal.h"

namespace tracksplit::storage {
namespace {

/// Group commits of ten channels with 30 frames/s and a keyframe per second: 8 MB/s in total.
class BandwidthEstimatorTest : public testing::Test {
 protected:
  static constexpr uint64_t input_kbps = 64'000;

  /// Returns for how long is_disk_loaded has held without interruption, at most.
  Duration run_commits(Duration duration, int64_t bytes_per_microsecond,
                       const std::function<Duration()>& get_latency) {
    Duration max_loaded_time{};
    Instant unloaded_time = now;
    for (const Instant end_time = now + duration; now < end_time;) {
      now = std::max(now, frame_time);
      int64_t size = 0;
      for (; frame_time <= now; frame_time += 3333us) size += ++frame_count % 30 == 0 ? 220'000 : 20'000;
      const Duration commit_time = get_latency() + Duration(size / bytes_per_microsecond);
      now += commit_time;
      estimator.add_commit(now, size, commit_time);
      if (!is_disk_loaded(estimator.estimate_throughput(now))) unloaded_time = now;
      max_loaded_time = std::max(max_loaded_time, now - unloaded_time);
    }
    return max_loaded_time;
  }

  Duration draw_latency(Duration min_latency, Duration max_latency) {
    return min_latency + Duration(random() % (max_latency - min_latency).count());
  }

  BandwidthEstimator estimator;
  std::mt19937_64 random{1};
  Instant now;
  Instant frame_time;
  int64_t frame_count = 0;
};

TEST_F(BandwidthEstimatorTest, MeasuresTheBandwidthBeforeTheDiskIsSaturated) {
  for (const int64_t bandwidth : {10, 16, 25}) {
    run_commits(5s, bandwidth, [this] { return draw_latency(300us, 1500us); });
    const DiskThroughput throughput = estimator.estimate_throughput(now);
    EXPECT_NEAR(throughput.bandwidth_kbps, bandwidth * 8000, bandwidth * 800);
    EXPECT_NEAR(throughput.write_kbps, input_kbps, input_kbps / 10.0);
  }
  EXPECT_EQ(estimator.estimate_throughput(now + 4s), DiskThroughput{});
}

TEST_F(BandwidthEstimatorTest, LatencyDoesNotMakeAFastDiskLookLoaded) {
  for (const Duration latency : {1ms, 20ms, 1ms, 100ms, 5ms, 800ms, 50ms}) {
    EXPECT_LT(run_commits(20s, 500, [&] { return latency; }), overload_window) << latency.count();
    EXPECT_LT(run_commits(60s, 500, [&] { return draw_latency(1ms, 2 * latency); }), overload_window)
        << latency.count();
  }
}

TEST_F(BandwidthEstimatorTest, BurstsOfAnotherWriterDoNotMakeAFastDiskLookLoaded) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(run_commits(200ms, 500, [] { return 1ms; }), 0us);
    EXPECT_EQ(run_commits(2s, 9, [] { return 1ms; }), 0us);
  }
}

}  // namespace
}  // namespace tracksplit::storage
