#include "base/net/batch_pacer.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  void run_iterations(Duration interval, size_t ready_count) {
    for (const Instant end = now + 300ms; now < end; now += interval) pacer.add_iteration(now, ready_count);
  }

  const EventLoopOptions options{.batch_interval = 500us, .idle_batch_interval = 1ms};
  Instant now;
  BatchPacer pacer{options, now};
};

TEST_F(BatchPacerTest, AnIdleLoopBatchesOnlyWhileEventsAreFrequent) {
  EXPECT_EQ(pacer.get_interval(0.05F), 0us);
  run_iterations(700us, 1);
  EXPECT_EQ(pacer.get_interval(0.05F), 1ms);
  run_iterations(2ms, 1);
  EXPECT_EQ(pacer.get_interval(0.05F), 0us);
}

TEST_F(BatchPacerTest, KeepsBatchingAlthoughThatSpacesTheIterations) {
  run_iterations(1400us, 2);
  EXPECT_EQ(pacer.get_interval(0.05F), 1ms);
}

TEST_F(BatchPacerTest, ABusyLoopUsesTheShorterInterval) {
  run_iterations(700us, 10);
  EXPECT_EQ(pacer.get_interval(0.5F), 500us);
}

}  // namespace
}  // namespace tracksplit
