#include "base/net/loop_meter.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class LoopMeterTest : public testing::Test {
 protected:
  /// Returns true if the loop counted as starved after any of the iterations.
  bool run_iterations(int count, Duration idle_time, Duration busy_time, Duration used_cpu_time) {
    bool was_starved = false;
    for (; count > 0; --count) {
      now += idle_time + busy_time;
      cpu_time += used_cpu_time;
      meter.add_iteration(now - busy_time, now, false);
      was_starved |= meter.is_starved();
    }
    return was_starved;
  }

  Instant now;
  Duration cpu_time{};
  LoopMeter meter{now, [this] { return cpu_time; }};
};

TEST_F(LoopMeterTest, LoopThatFillsAWholeCoreIsNotStarved) {
  EXPECT_FALSE(run_iterations(100, 0ms, 50ms, 50ms));
  EXPECT_GT(meter.get_lag(), 20ms);
}

TEST_F(LoopMeterTest, LoopThatIsStoppedWhileItWaitsLags) {
  for (int index = 0; index < 50; ++index) {
    meter.add_late_wakeup(27ms);
    run_iterations(1, 29ms, 1ms, 1ms);
  }
  EXPECT_GT(meter.get_lag(), 10ms);
  EXPECT_TRUE(meter.is_starved());
  EXPECT_EQ(meter.get_paused_time(), 1350ms);
}

TEST_F(LoopMeterTest, PausedTimeExcludesWorkAndShortDelays) {
  run_iterations(10, 0ms, 50ms, 50ms);
  meter.add_late_wakeup(5ms);
  run_iterations(1, 100ms, 5ms, 1ms);
  EXPECT_EQ(meter.get_paused_time(), 0ms);
  run_iterations(1, 0ms, 50ms, 10ms);
  EXPECT_EQ(meter.get_paused_time(), 40ms);
}

TEST_F(LoopMeterTest, PauseIsNoStarvation) {
  EXPECT_FALSE(run_iterations(1, 0ms, 5s, 1ms));
  EXPECT_FALSE(run_iterations(100, 0ms, 50ms, 50ms));
}

TEST_F(LoopMeterTest, PreemptedLoopWithSpareTimeIsNotStarved) {
  EXPECT_FALSE(run_iterations(100, 10ms, 10ms, 1ms));
}

TEST_F(LoopMeterTest, PauseOfAStarvedLoopRestartsTheMeasurement) {
  EXPECT_TRUE(run_iterations(50, 0ms, 20ms, 10ms));
  meter.add_pause();
  EXPECT_FALSE(run_iterations(25, 0ms, 20ms, 10ms));
  EXPECT_TRUE(run_iterations(10, 0ms, 20ms, 10ms));
}

TEST_F(LoopMeterTest, StarvationStartsAndEndsWithTheShortage) {
  EXPECT_TRUE(run_iterations(10, 0ms, 20ms, 2ms));
  run_iterations(20, 0ms, 20ms, 20ms);
  EXPECT_FALSE(meter.is_starved());
}

}  // namespace
}  // namespace tracksplit
