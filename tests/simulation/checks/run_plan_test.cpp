#include "simulation/cluster/run_plan.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

// The range is that of the test simulation.extended_seeds.
TEST(RunPlanTest, SeedsOfTheTestSuiteHaveDuplicatesLanesAndWipesWithRollbacks) {
  int duplicate_count = 0;
  int lane_count = 0;
  int rollback_count = 0;
  for (uint64_t seed = 1001; seed <= 1150; ++seed) {
    const RunPlan plan = create_run_plan(seed);
    duplicate_count += plan.cluster.duplicates.min_viewer_count == 1 ? 1 : 0;
    lane_count += plan.cluster.policy.pipelines.front().stages.front().config.min_lane_count > 1 ? 1 : 0;
    rollback_count += plan.profile == FaultProfile::wipes_and_rollbacks ? 1 : 0;
  }
  EXPECT_GE(duplicate_count, 20);
  EXPECT_GE(lane_count, 20);
  EXPECT_GE(rollback_count, 5);
}

}  // namespace
}  // namespace tracksplit
