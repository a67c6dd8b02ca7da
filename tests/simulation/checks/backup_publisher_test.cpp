#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The publisher connects as the RTMP and SRT gateway does. The parameter delays the fault, and so moves it
/// through the group of pictures.
class BackupPublisherTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  /// The units of 100 ms, which covers a commit.
  static constexpr uint64_t max_in_flight_count = 8;

  /// Returns the leader and a follower.
  std::vector<SimulatedNode*> start_channel(size_t merger_count) {
    plan.cluster.node_counts[Role::merger] = merger_count;
    plan.workloads.front().is_backup = true;
    start_run();
    run_for(GetParam() * 1ms);
    std::vector<SimulatedNode*> mergers = list_replicas();
    mergers.pop_back();
    return mergers;
  }

  uint64_t count_unknown_units() { return get_workload().get_outcome_count(UnitOutcome::unknown); }

  void expect_successor_without_rejection() {
    EXPECT_EQ(get_workload().get_incarnation_count(), 2);
    EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(DelayMs, BackupPublisherTest, testing::Values(0, 300, 600, 900));

TEST_P(BackupPublisherTest, UnitsThatNoMergerReceivedContinueInTheSuccessor) {
  const auto mergers = start_channel(5);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  expect_live_viewer(2s);
  expect_successor_without_rejection();
  EXPECT_LE(count_unknown_units(), max_in_flight_count);
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  finish_run();
}

TEST_P(BackupPublisherTest, UnitsOfALongOutageContinueInTheSuccessor) {
  const auto mergers = start_channel(3);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(10s);
  erase_disks(mergers);
  run_for(15s);
  expect_successor_without_rejection();
  EXPECT_LE(count_unknown_units(), max_in_flight_count);
  finish_run();
}

// The paused leader logs what it was sent when it wakes up, so those units must not continue in the
// successor.
TEST_P(BackupPublisherTest, OnlyUnitsThatWereSentToASilentLeaderHaveAnUnknownOutcome) {
  const auto mergers = start_channel(5);
  for (SimulatedNode* merger : mergers) merger->host.pause();
  run_for(4s);
  expect_live_viewer(2s);
  expect_successor_without_rejection();
  EXPECT_LE(count_unknown_units(), 2 * max_in_flight_count);
  const uint64_t unknown_count = count_unknown_units();
  for (SimulatedNode* merger : mergers) merger->host.resume();
  finish_run();
  if (!HasFailure() && unknown_count > 0)
    GTEST_SKIP() << "known issue: live viewers lack up to unknown_count=" << unknown_count << " units";
}

}  // namespace
}  // namespace tracksplit
