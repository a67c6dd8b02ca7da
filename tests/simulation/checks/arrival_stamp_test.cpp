// Every run checks the minimum delay of each unit at each viewer (`early_release`). Each host's wall clock is
// wrong by up to 1,000 hours.

#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

constexpr Duration playout_delay = 8s;

class ArrivalStampTest : public ScriptedRunTest {
 protected:
  ArrivalStampTest() {
    plan.cluster.node_counts[Role::merger] = 7;
    plan.cluster.node_counts[Role::edge] = 1;
    plan.workloads.front().request.playout_delay = playout_delay;
  }

  void start_broadcast() {
    start_run();
    run_for(playout_delay);
  }
  void restart_nodes(const std::vector<SimulatedNode*>& nodes) {
    for (SimulatedNode* node : nodes) SimulatedCluster::kill_node(*node);
    for (SimulatedNode* node : nodes) get_cluster().start_node(*node);
  }
  void step_wall_clocks(Role role, Duration step) {
    for (SimulatedNode* node : get_cluster().list_nodes(role)) node->host.step_wall_clock(step);
  }
};

class ClockStepTest : public ArrivalStampTest, public testing::WithParamInterface<std::tuple<Role, int>> {
 protected:
  void step_clocks() { step_wall_clocks(std::get<0>(GetParam()), std::get<1>(GetParam()) * 1s); }
};
INSTANTIATE_TEST_SUITE_P(Seconds, ClockStepTest,
                         testing::Combine(testing::Values(Role::ingest, Role::merger, Role::edge),
                                          testing::Values(-5, 3600)));

TEST_P(ClockStepTest, ViewerNoticesNothing) {
  start_broadcast();
  step_clocks();
  run_for(playout_delay + 2s);
  expect_live_viewer(200ms);
  finish_run();
}

TEST_P(ClockStepTest, RestartedMergersReleaseNothingEarly) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  step_clocks();
  for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  restart_nodes(get_cluster().list_nodes(Role::edge));
  run_for(playout_delay + 2s);
  expect_live_viewer(2s);
  finish_run();
}

TEST_F(ArrivalStampTest, EveryUnitOfAChannelWithoutADelayHasItsIngestsWallTime) {
  plan.cluster.node_counts[Role::ingest] = 1;
  plan.workloads.front().request.playout_delay = 0us;
  start_run();
  const Duration now = get_cluster().list_nodes(Role::ingest).front()->host.read_clocks().unix_time;
  std::vector<Duration> times;
  for (const LogEntry& entry : list_replicas().front()->data.disk.replicas.at(first_incarnation).entries) {
    if (const auto* record = std::get_if<UnitRecord>(&entry.record))
      times.push_back(record->arrival.time.unix_time);
  }
  ASSERT_GT(times.size(), 50);
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_GE(times.front(), now - run->get_simulation().get_time());
  EXPECT_NEAR((now - times.back()) / 1ms, 50, 50);
}

TEST_F(ArrivalStampTest, DelayHidesTheFailureOfTheIngest) {
  start_broadcast();
  restart_nodes(get_cluster().list_nodes(Role::ingest));
  run_for(playout_delay + 4s);
  expect_live_viewer(200ms);
  finish_run();
}

TEST_F(ArrivalStampTest, NewReplicasLearnTheClockOfAFailedIngest) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(500ms);
  restart_nodes(get_cluster().list_nodes(Role::ingest));
  for (SimulatedNode* merger : replicas) {
    restart_nodes({merger});
    run_for(1500ms);
  }
  restart_nodes(get_cluster().list_nodes(Role::edge));
  finish_run();
  EXPECT_LT(get_live_viewer().longest_gap / 1ms, 1000);
}

}  // namespace
}  // namespace tracksplit
