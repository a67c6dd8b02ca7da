#include "roles/merger/drain_policy.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr Instant start_time{100s};

TEST(DrainPolicy, LeavesAtOnceIfNothingDependsOnItAndNothingCanMove) {
  EXPECT_TRUE(DrainPolicy(start_time).may_leave({.replica_count = 5}, start_time));
  EXPECT_TRUE(DrainPolicy(start_time).may_leave({.has_spare = true}, start_time));
}

TEST(DrainPolicy, StaysUntilTheTimeoutWhileItIsUseful) {
  for (const DrainView& view :
       {DrainView{.replica_count = 5, .has_spare = true}, DrainView{.replica_count = 5, .active_count = 1},
        DrainView{.replica_count = 5, .dependent_count = 1}}) {
    DrainPolicy policy(start_time);
    EXPECT_FALSE(policy.may_leave(view, start_time));
    EXPECT_FALSE(policy.may_leave(view, start_time + DrainPolicy::timeout - 1ms));
    EXPECT_TRUE(policy.may_leave(view, start_time + DrainPolicy::timeout));
  }
}

TEST(DrainPolicy, PeerThatFailsLateGetsTheWholeTimeout) {
  DrainPolicy policy(start_time);
  const Instant failure_time = start_time + DrainPolicy::timeout - 1s;
  const DrainView view{.replica_count = 5, .has_spare = true, .dependent_count = 2};
  EXPECT_FALSE(policy.may_leave({.replica_count = 5, .has_spare = true}, start_time));
  EXPECT_FALSE(policy.may_leave(view, failure_time));
  EXPECT_FALSE(policy.may_leave(view, failure_time + DrainPolicy::timeout - 1ms));
  EXPECT_TRUE(policy.may_leave(view, failure_time + DrainPolicy::timeout));
}

TEST(DrainPolicy, StaysBeyondTheTimeoutWhileDependentChannelsAreRepaired) {
  DrainPolicy policy(start_time);
  Instant now = start_time;
  for (size_t count = 5; count > 0; --count, now += DrainPolicy::timeout - 1s) {
    EXPECT_FALSE(policy.may_leave({.replica_count = 5, .dependent_count = count}, now)) << count;
  }
  EXPECT_TRUE(policy.may_leave({.replica_count = 5, .has_spare = true}, now));
}

}  // namespace
}  // namespace tracksplit
