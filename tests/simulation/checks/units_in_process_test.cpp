#include "adapters/stage/synthetic_work.h"
#include "app/admin/cluster_client.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Units take 300 ms to process, so a failure always finds acknowledged ones that are not output yet. The
/// parameter is the index of the replica that remains, where 0 is the leader.
class UnitsInProcessTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  UnitsInProcessTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    set_translation({.delay = 300ms});
  }

  void set_translation(const SyntheticWork& work) {
    const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
    plan.cluster.policy.pipelines = {
        make_synthetic_pipeline({fast, fast, fast, make_synthetic_stage_config(work)})};
  }

  void kill_majority() {
    majority = list_replicas();
    majority.erase(majority.begin() + GetParam());
    for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  }

  /// The checker reports each acknowledged unit that the viewer has skipped or got twice.
  void expect_complete_output(Duration max_gap) {
    expect_live_viewer(max_gap);
    expect_takeovers(1);
    EXPECT_EQ(get_workload().count_lost_units(), 0);
    for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
    finish_run();
  }

  std::vector<SimulatedNode*> majority;
};
INSTANTIATE_TEST_SUITE_P(RemainingReplica, UnitsInProcessTest, testing::Values(0, 1));

TEST_P(UnitsInProcessTest, ViewerGetsTheUnitsThatWereBeingProcessed) {
  start_run();
  kill_majority();
  run_for(4s);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  expect_complete_output(2s);
}

TEST_P(UnitsInProcessTest, TakeoverKeepsThePlayoutDelay) {
  plan.workloads.front().request.playout_delay = 3s;
  start_run();
  run_for(3s);
  kill_majority();
  run_for(6500ms);
  expect_complete_output(2s);
}

TEST_P(UnitsInProcessTest, DelayedLanguageContinuesAcrossAnEdgeFailure) {
  set_translation({.delay = 20ms, .sentence_duration = 5s, .sentence_interval = 6s, .sentence_latency = 2s});
  start_run();
  run_for(19s);
  kill_majority();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return get_workload().count_takeovers() > 0; }, 2s));
  const uint64_t bundle_count = get_live_viewer().bundle_count;
  ASSERT_TRUE(run->get_simulation().run_until(
      [&] { return get_live_viewer().bundle_count > bundle_count + 5; }, 20s));
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(20s);
  expect_complete_output(2s);
}

TEST_P(UnitsInProcessTest, NewViewerOfADelayedLanguageDoesNotWaitForItsDelay) {
  set_translation({.delay = 20ms, .sentence_duration = 5s, .sentence_interval = 6s, .sentence_latency = 2s});
  start_run();
  run_for(19s);
  kill_majority();
  run_for(2s);
  get_workload().add_live_viewer();
  const auto& viewer = get_workload().get_viewers().back();
  run_for(1s);
  EXPECT_GT(viewer.bundle_count, 0);
  run_for(20s);
  expect_complete_output(2s);
}

TEST_P(UnitsInProcessTest, EdgeAtItsReplayLimitStillSplicesItsViewers) {
  plan.cluster.edge.max_replay_count = 1;
  start_run();
  kill_majority();
  run_for(4s);
  expect_complete_output(2s);
}

TEST_P(UnitsInProcessTest, ShowThatHasEndedIsOutputToItsEndWithoutAQuorum) {
  start_run();
  get_workload().end_stream();
  run_for(150ms);
  kill_majority();
  run_for(4s);
  EXPECT_TRUE(get_live_viewer().is_finished);
  EXPECT_FALSE(get_cluster().find_entry("news")->is_broadcast_running());
  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  finish_run();
}

TEST_P(UnitsInProcessTest, ShowThatAnOperatorHasEndedIsOutputToItsEndWithoutAQuorum) {
  start_run();
  ClusterClient client(run->get_simulation().add_host("operator"),
                       {get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
  size_t end_count = 0;
  get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    end_count += std::holds_alternative<EndRecord>(entry.record);
  });
  client.execute_request({AdminAction::end_channel, "news"}, [](const AdminResult&) {});
  ASSERT_TRUE(run->get_simulation().run_until([&] { return end_count == 3; }, 2s));
  kill_majority();
  run_for(4s);
  EXPECT_TRUE(get_live_viewer().is_finished);
  get_workload().check_end_state();
  // The publisher is refused, which leaves its last units without an outcome.
  for (const Violation& violation : run->get_violations())
    EXPECT_TRUE(violation.kind == "publisher_failed" || violation.kind == "unknown_outcome")
        << violation.detail;
}

TEST_P(UnitsInProcessTest, ShowEndsIfTheQuorumIsLostBeforeAFollowerLearnsOfTheLastCommit) {
  start_run();
  size_t end_count = 0;
  get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    end_count += std::holds_alternative<EndRecord>(entry.record);
  });
  get_workload().end_stream();
  const auto has_end = [&] {
    return GetParam() == 0 ? get_workload().is_publisher_finished() : end_count == 3;
  };
  ASSERT_TRUE(run->get_simulation().run_until(has_end, 1s));
  kill_majority();
  run_for(4s);
  EXPECT_TRUE(get_live_viewer().is_finished);
  finish_run();
}

using MergerOutageTest = ScriptedRunTest;

TEST_F(MergerOutageTest, ViewerGetsTheUnitsOfAMajorityThatReturnsWhileTheNewVotersAreUnreachable) {
  plan.cluster.node_counts[Role::merger] = 6;
  plan.cluster.node_counts[Role::edge] = 1;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
    if (std::ranges::count(replicas, merger) == 0)
      get_network().partition(merger->host, get_cluster().list_nodes(Role::edge).front()->host);
  }
  SimulatedCluster::kill_node(*replicas[2]);
  run_for(300ms);
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(3s);
  expect_takeovers(1);
  for (const size_t index : {0, 1}) replicas[index]->host.resume();
  run_for(3s);
  get_network().heal_partitions();
  get_cluster().start_node(*replicas[2]);
  run_for(3s);
  finish_run();
}

TEST_F(MergerOutageTest, FollowerThatSkipsToTheEndOfAShowKeepsItsPlayoutDelay) {
  plan.cluster.node_counts[Role::merger] = 3;
  plan.workloads.front().request.playout_delay = 20s;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
  run_for(15s);
  get_workload().end_stream();
  run_for(2s);
  get_network().heal_partitions();
  run_for(2s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(10s);
  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  finish_run();
}

TEST_F(MergerOutageTest, NothingIsCutWhileTheMergersStartInTurn) {
  plan.cluster.node_counts[Role::merger] = 7;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  std::vector<SimulatedNode*> mergers = get_cluster().list_nodes(Role::merger);
  std::ranges::stable_partition(
      mergers, [&](SimulatedNode* merger) { return std::ranges::count(replicas, merger) == 0; });
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(8s);
  for (SimulatedNode* merger : mergers) {
    get_cluster().start_node(*merger);
    run_for(300ms);
  }
  run_for(8s);
  expect_takeovers(0);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
