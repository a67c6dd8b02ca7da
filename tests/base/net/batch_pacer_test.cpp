#include "base/net/batch_pacer.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  void run_iterations(Duration interval, size_t event_count) {
    for (const Instant end = now + 300ms; now < end; now += interval) pacer.add_events(now, event_count);
  }

  Instant now;
  BatchPacer pacer{1ms, 2, now};
};

TEST_F(BatchPacerTest, BatchesOnlyWhileEventsAreFrequent) {
  EXPECT_EQ(pacer.get_interval(), 0us);
  run_iterations(400us, 1);
  EXPECT_EQ(pacer.get_interval(), 1ms);
  run_iterations(600us, 1);
  EXPECT_EQ(pacer.get_interval(), 0us);
}

TEST_F(BatchPacerTest, KeepsBatchingAlthoughThatSpacesTheIterations) {
  run_iterations(1400us, 3);
  EXPECT_EQ(pacer.get_interval(), 1ms);
}

TEST_F(BatchPacerTest, AlwaysBatchesWithoutAMinimumCount) {
  pacer = BatchPacer(1ms, 0, now);
  EXPECT_EQ(pacer.get_interval(), 1ms);
  run_iterations(50ms, 1);
  EXPECT_EQ(pacer.get_interval(), 1ms);
}

}  // namespace
}  // namespace tracksplit
