#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Runs a plan of the profile `shortages`, without its control run.
class ShortageTest : public ScriptedRunTest {
 protected:
  void expect_no_stall(uint64_t seed) {
    run.emplace(create_run_plan(seed, FaultProfile::shortages));
    run->start_channels();
    run->run_faults();
    run->finish_channels();
    for (const Violation& violation : run->get_violations())
      EXPECT_NE(violation.kind, "stall") << violation.detail;
  }
};

TEST_F(ShortageTest, FourLimitedDisksStallNoChannel) { expect_no_stall(222); }

TEST_F(ShortageTest, TwoLimitedDisksOfThreeStallNoChannel) { expect_no_stall(268); }

TEST_F(ShortageTest, ChannelsOfAllLeadersShareLimitedDisks) { expect_no_stall(295); }

TEST_F(ShortageTest, MovesBetweenStarvedIngestsStallNoChannel) { expect_no_stall(147); }

}  // namespace
}  // namespace tracksplit
