#include "protocol/peer/stream_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class QuorumLossTest : public ScriptedRunTest {
 protected:
  QuorumLossTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    // No keyframe arrives during an outage, so video can only continue from its references.
    plan.workloads.front().source.keyframe_interval = 10s;
  }

  void erase_disks(const std::vector<SimulatedNode*>& mergers) {
    for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
    for (SimulatedNode* merger : mergers) {
      get_cluster().wipe_node(*merger);
      get_cluster().start_node(*merger);
    }
  }
};

/// The parameter is the index of the replica that remains; 0 is the leader.
class DoubleFailureTest : public QuorumLossTest, public testing::WithParamInterface<int> {
 protected:
  std::vector<SimulatedNode*> list_majority() {
    std::vector<SimulatedNode*> replicas = list_replicas();
    replicas.erase(replicas.begin() + GetParam());
    return replicas;
  }
};
INSTANTIATE_TEST_SUITE_P(RemainingReplica, DoubleFailureTest, testing::Values(0, 1));

TEST_P(DoubleFailureTest, VideoContinuesWithoutAKeyframe) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) merger->host.pause();
  run_for(3s);
  expect_live_viewer(1500ms);
  EXPECT_EQ(get_workload().get_incarnation_count(), 2);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);

  // The tail outlasts the retention, because it has not been output.
  run_for(plan.cluster.policy.retention + 10s);
  for (SimulatedNode* merger : majority) merger->host.resume();
  finish_run();
  EXPECT_EQ(run->get_statistics().at("expired_viewers"), 0);
}

TEST_P(DoubleFailureTest, PartitionedMajorityCommitsForItsEdgeAndReturns) {
  start_run();
  std::vector<SimulatedNode*> side = list_majority();
  for (const Role role : {Role::edge, Role::video_processor, Role::audio_processor})
    side.push_back(get_cluster().list_nodes(role).front());
  for (int count = 0; count < 8; ++count) get_workload().add_live_viewer();
  run_for(1s);
  for (const SimulatedNode& outside : get_cluster().get_nodes()) {
    if (std::ranges::count(side, &outside) != 0) continue;
    for (const SimulatedNode* inside : side) get_network().partition(inside->host, outside.host);
  }
  run_for(5ms);
  size_t decision_count = 0;
  get_cluster().add_entry_observer([&](NodeId node, ChannelId, LogIndex, const LogEntry& entry) {
    if (node == side[1]->data.id && std::holds_alternative<DecisionRecord>(entry.record)) ++decision_count;
  });
  run_for(6s);
  EXPECT_GT(decision_count, 0);
  EXPECT_EQ(get_workload().get_incarnation_count(), 2);
  for (const auto& viewer : get_workload().get_viewers()) {
    if (viewer.is_pinned) continue;
    EXPECT_EQ(viewer.history.incarnation, ChannelId{2});
    EXPECT_LT(viewer.longest_gap / 1ms, 2000);
  }
  get_network().heal_partitions();
  run_for(3s);
  finish_run();
}

TEST_P(DoubleFailureTest, OneFailedAndOneRestartedMergerDoNotStopTheChannel) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  get_cluster().start_node(*majority[0]);
  run_for(3s);
  expect_live_viewer(1500ms);
  get_cluster().start_node(*majority[1]);
  finish_run();
}

TEST_P(DoubleFailureTest, RestartedEncoderContinuesTheTimeline) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) merger->host.pause();
  get_workload().restart_publisher();
  run_for(3s);
  expect_live_viewer(1500ms);
  for (SimulatedNode* merger : majority) merger->host.resume();
  finish_run();
}

TEST_P(DoubleFailureTest, ViewersWaitForThePublisherAfterTwoDisksAreErased) {
  plan.faults.exceeds_durability_promise = true;
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  get_workload().get_publisher_host().pause();
  run_for(5ms);
  get_network().reset_connections(get_workload().get_publisher_host());
  erase_disks(list_majority());
  run_for(1s);
  get_workload().get_publisher_host().resume();
  run_for(3s);
  expect_live_viewer(1500ms);
  EXPECT_EQ(get_workload().get_incarnation_count(), 2);
  finish_run();
}

TEST_F(QuorumLossTest, BroadcastEndsIfThePublisherNeverReturns) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  get_workload().get_publisher_host().pause();
  get_network().reset_connections(get_workload().get_publisher_host());
  erase_disks({list_replicas()[0], list_replicas()[1]});
  run_for(publisher_timeout - 1s);
  for (const auto& viewer : get_workload().get_viewers()) EXPECT_EQ(viewer.is_finished, viewer.is_pinned);
  run_for(10s);
  EXPECT_TRUE(get_live_viewer().is_finished);
  EXPECT_FALSE(get_live_viewer().has_expired);
  EXPECT_TRUE(run->get_violations().empty());
}

TEST_F(QuorumLossTest, BroadcastContinuesAfterAllDisksAreErased) {
  plan.faults.exceeds_durability_promise = true;
  plan.cluster.policy.retention = 2s;
  start_run();
  erase_disks(list_replicas());
  run_for(5s);
  expect_live_viewer(1500ms);
  EXPECT_TRUE(get_workload().get_viewers().front().is_finished);
}

TEST_F(QuorumLossTest, SuccessorStartsOnTwoMergersAndGainsAThird) {
  plan.cluster.node_counts[Role::merger] = 4;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(8s);
  expect_live_viewer(1500ms);
  const std::vector<SimulatedNode*> first_voters = list_replicas();
  ASSERT_EQ(first_voters.size(), 2);
  for (const size_t index : {0, 1}) replicas[index]->host.resume();
  run_for(5s);
  first_voters.front()->host.pause();
  run_for(3s);
  expect_live_viewer(1500ms);
  first_voters.front()->host.resume();
  finish_run();
  EXPECT_EQ(get_workload().get_incarnation_count(), 2);
}

TEST_F(QuorumLossTest, NothingIsAbandonedIfNoSuccessorCanBePlaced) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(8s);
  for (const size_t index : {0, 1}) replicas[index]->host.resume();
  run_for(5s);
  finish_run();
  EXPECT_EQ(get_workload().get_incarnation_count(), 1);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::unknown), 0);
}

// The remaining copy lists a former member, which has deleted its replica and so never answers a recovery.
TEST_F(QuorumLossTest, CopyFromBeforeAReplicaMoveEndsTheIncarnation) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  SimulatedNode* remaining = list_replicas()[1];
  SimulatedNode* former = list_replicas()[2];
  const SimulatedData earlier_data = remaining->data;
  SimulatedCluster::kill_node(*former);
  run_for(10s);
  get_cluster().start_node(*former);
  run_for(2s);
  std::vector<SimulatedNode*> others = list_replicas();
  ASSERT_EQ(std::ranges::count(others, former), 0);
  ASSERT_EQ(std::erase(others, remaining), 1);

  SimulatedCluster::kill_node(*remaining);
  erase_disks(others);
  get_cluster().roll_back_node(*remaining, earlier_data);
  get_cluster().start_node(*remaining);
  run_for(5s);
  EXPECT_TRUE(get_workload().get_viewers().front().is_finished);
  expect_live_viewer(2s);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
