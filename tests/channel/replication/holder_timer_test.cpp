#include "channel/replication/holder_timer.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

class HolderTimerTest : public testing::Test {
 protected:
  /// Returns whether the holders were late for this write.
  bool run_write(Duration commit_time, Duration holder_time, Duration network_delay = {}) {
    now += 1s;
    const LogIndex previous_index = std::exchange(index, index + 1);
    timer.record_write(index, now, network_delay);
    timer.update(previous_index, index, now + commit_time);
    timer.update(previous_index, index, now + holder_time);
    timer.update(index, index, now + holder_time);
    return timer.is_late();
  }

  void run_writes(int count, Duration commit_time, Duration holder_time) {
    for (; count > 0; --count) run_write(commit_time, holder_time);
  }

  HolderTimer timer;
  Instant now;
  LogIndex index{};
};

TEST_F(HolderTimerTest, HoldersAreLateTenMillisecondsAfterTheUsualCommit) {
  run_writes(100, 5ms, 5ms);
  EXPECT_FALSE(run_write(5ms, 14ms));
  EXPECT_TRUE(run_write(5ms, 16ms));
  EXPECT_FALSE(run_write(5ms, 5ms));
}

TEST_F(HolderTimerTest, VaryingCommitsAllowFourDeviations) {
  for (int round = 0; round < 50; ++round) {
    run_write(15ms, 15ms);
    run_write(5ms, 5ms);
  }
  EXPECT_FALSE(run_write(5ms, 28ms));
  EXPECT_TRUE(run_write(5ms, 34ms));
}

TEST_F(HolderTimerTest, HolderThatIsSlowerThanItsSubstituteStaysLate) {
  run_writes(100, 5ms, 40ms);
  EXPECT_TRUE(timer.is_late());
}

TEST_F(HolderTimerTest, HoldersAreNotLateIfAllCommitsAreSlow) {
  run_writes(100, 5ms, 5ms);
  EXPECT_TRUE(run_write(200ms, 200ms));
  run_writes(5, 200ms, 200ms);
  EXPECT_FALSE(timer.is_late());
}

TEST_F(HolderTimerTest, HolderThatSlowsDownGraduallyIsLate) {
  for (Duration time = 5ms; time < 300ms; time += 1ms) run_write(time, time);
  EXPECT_TRUE(timer.is_late());
}

TEST_F(HolderTimerTest, QueueOfTheOwnLinkIsNoLateness) {
  run_writes(100, 5ms, 5ms);
  EXPECT_FALSE(run_write(50ms, 50ms, /*network_delay=*/40ms));
}

TEST_F(HolderTimerTest, TimesAWriteThatFollowedTheTimedOne) {
  run_writes(100, 0ms, 0ms);
  EXPECT_EQ(timer.get_deadline(), Instant::max());
  timer.record_write(index + 1, now + 1ms, 0us);
  timer.record_write(index + 2, now + 3ms, 0us);
  EXPECT_EQ(timer.get_deadline(), now + 11ms);
  timer.update(index + 1, index + 1, now + 1ms);
  EXPECT_EQ(timer.get_deadline(), now + 13ms);
}

}  // namespace
}  // namespace tracksplit
