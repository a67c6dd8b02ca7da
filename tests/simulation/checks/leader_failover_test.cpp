#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class LeaderFailoverTest : public ScriptedRunTest {
 protected:
  LeaderFailoverTest() { start_run(); }

  void expect_failover(Duration max_gap) {
    const NodeId old_leader = leader_id;
    run_for(1500ms);
    EXPECT_NE(leader_id, old_leader);
    expect_live_viewer(max_gap);
    EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  }
};

TEST_F(LeaderFailoverTest, KilledLeaderCostsAboutOneFrame) {
  SimulatedCluster::kill_node(*list_replicas().front());
  expect_failover(100ms);
}

TEST_F(LeaderFailoverTest, SilentLeaderIsReplacedBeforeItsLinksFail) {
  list_replicas().front()->host.pause();
  expect_failover(200ms);
}

TEST_F(LeaderFailoverTest, LeaderThatCanOnlySendIsReplacedBeforeItsLinksFail) {
  const SimulatedNode& leader = *list_replicas().front();
  for (const SimulatedNode& node : get_cluster().get_nodes()) {
    if (&node != &leader) get_network().block(node.host, leader.host);
  }
  expect_failover(200ms);
}

class PartialPartitionTest : public LeaderFailoverTest, public testing::WithParamInterface<Role> {};

TEST_P(PartialPartitionTest, LeaderThatLosesOneRoleHandsOver) {
  const SimulatedNode& leader = *list_replicas().front();
  for (const SimulatedNode* node : get_cluster().list_nodes(GetParam()))
    get_network().partition(node->host, leader.host);
  expect_failover(600ms);
  run_for(30s);
  expect_live_viewer(600ms);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Roles, PartialPartitionTest,
                         testing::Values(Role::ingest, Role::edge, Role::video_processor,
                                         Role::audio_processor));

TEST_F(LeaderFailoverTest, PlannedMoveCostsLessThanOneFrame) {
  const Duration normal_gap = get_live_viewer().longest_gap;
  SimulatedNode& leader = *list_replicas().front();
  leader.host.post([&] { leader.process->service->start_drain([] {}); });
  expect_failover(normal_gap + 33ms);
}

}  // namespace
}  // namespace tracksplit
