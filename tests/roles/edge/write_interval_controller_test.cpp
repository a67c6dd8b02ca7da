#include "roles/edge/write_interval_controller.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

class WriteIntervalControllerTest : public testing::Test {
 protected:
  Duration run_at_utilization(float utilization, Duration duration, Duration lag = 10ms) {
    host.set_utilization(utilization);
    host.set_lag(lag);
    simulation.run_for(duration);
    return controller.get_interval();
  }

  Simulation simulation{1};
  SimulatedRuntime& host = simulation.add_host("edge");
  EdgeOptions options;
  WriteIntervalController controller{host, options};
};

TEST_F(WriteIntervalControllerTest, BusyLoopThatKeepsUpChangesNothing) {
  EXPECT_EQ(run_at_utilization(1, 5s, 2ms), 0us);
}

TEST_F(WriteIntervalControllerTest, ShortBurstChangesNothing) {
  EXPECT_EQ(run_at_utilization(0.7F, 2s), 0us);
  EXPECT_EQ(run_at_utilization(1, 400ms), 0us);
}

TEST_F(WriteIntervalControllerTest, LateLoopCoalescesAtOnceOnlyIfItIsBusy) {
  for (const float utilization : {0.5F, 0.9F}) {
    EXPECT_EQ(run_at_utilization(utilization, 110ms, 30ms),
              utilization > 0.8F ? options.max_adaptive_write_interval : 0us);
  }
}

TEST_F(WriteIntervalControllerTest, IntervalReturnsToZeroAlthoughOtherWorkKeepsTheLoopBusy) {
  EXPECT_EQ(run_at_utilization(1, 5s), 70ms);
  EXPECT_EQ(run_at_utilization(0.6F, 2s), 0us);
}

TEST_F(WriteIntervalControllerTest, IntervalStaysWhileTheShorterOneCannotFit) {
  EXPECT_EQ(run_at_utilization(1, 5s), 70ms);
  EXPECT_EQ(run_at_utilization(0.7F, 1s), 35ms);
  for (int sample = 0; sample < 300; ++sample) ASSERT_EQ(run_at_utilization(0.7F, 100ms), 35ms);
}

TEST_F(WriteIntervalControllerTest, FailedProbeReturnsToThePreviousInterval) {
  EXPECT_EQ(run_at_utilization(1, 5s), 70ms);
  EXPECT_EQ(run_at_utilization(0.6F, 1200ms), 0us);
  EXPECT_EQ(run_at_utilization(1, 400ms, 30ms), 35ms);
  EXPECT_EQ(run_at_utilization(1, 400ms, 30ms), 70ms);
}

TEST_F(WriteIntervalControllerTest, LastingOverloadIsProbedRarely) {
  int saturated_sample_count = 0;
  for (int sample = 0; sample < 600; ++sample) {
    const bool is_saturated = controller.get_interval() == 0us;
    saturated_sample_count += is_saturated ? 1 : 0;
    run_at_utilization(is_saturated ? 1 : 0.6F, 100ms);
  }
  EXPECT_GT(saturated_sample_count, 10);
  EXPECT_LT(saturated_sample_count, 45);
  EXPECT_EQ(run_at_utilization(0.2F, 700ms), 0us);
}

}  // namespace
}  // namespace tracksplit
