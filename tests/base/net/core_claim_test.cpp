#include "base/net/core_claim.h"

#include <gtest/gtest.h>

#include "base/core/usable_cores.h"

namespace tracksplit {
namespace {

TEST(CoreClaimTest, BackgroundSleepsUntilTheTimeoutWhileTheForegroundClaimsAllCores) {
  const CoreClaim background(CorePriority::background);
  {
    const CoreClaim foreground(CorePriority::foreground, count_usable_cores());
    const auto start_time = std::chrono::steady_clock::now();
    EXPECT_TRUE(background.yield_to_foreground());
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, CoreClaim::max_yield_time);
    EXPECT_FALSE(foreground.yield_to_foreground());
    EXPECT_FALSE(CoreClaim(CorePriority::none).yield_to_foreground());
  }
  EXPECT_FALSE(background.yield_to_foreground());
}

TEST(CoreClaimTest, BackgroundUsesTheCoresThatTheForegroundLeaves) {
  if (count_usable_cores() < 2) GTEST_SKIP() << "needs two cores";
  const CoreClaim foreground(CorePriority::foreground, count_usable_cores() - 1);
  const CoreClaim background(CorePriority::background);
  EXPECT_FALSE(background.yield_to_foreground());
  EXPECT_TRUE(CoreClaim(CorePriority::background).yield_to_foreground());
}

TEST(CoreClaimTest, BackgroundThreadsDoNotYieldToEachOther) {
  const CoreClaim others(CorePriority::background, count_usable_cores());
  EXPECT_FALSE(CoreClaim(CorePriority::background).yield_to_foreground());
}

}  // namespace
}  // namespace tracksplit
