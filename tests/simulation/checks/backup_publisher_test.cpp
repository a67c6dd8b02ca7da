#include "simulation/checks/scripted_run.h"
#include "simulation/checks/sequence_recorder.h"

namespace tracksplit {
namespace {

/// The publisher connects as the RTMP and SRT gateway does. The parameter delays the fault, and so moves it
/// through the group of pictures.
class BackupPublisherTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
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

  /// The publisher reconnects while one replica lags, and then the other two fail. Returns the number of
  /// units that a live viewer lacks.
  uint64_t run_reconnect_during_lag(size_t ingest_count) {
    plan.cluster.node_counts[Role::ingest] = ingest_count;
    const auto mergers = start_channel(5);
    const SequenceRecorder recorder(get_workload().get_viewer_host(),
                                    get_cluster().list_client_addresses(Role::edge), "news");
    run_for(1s);
    for (SimulatedNode* merger : mergers) get_network().partition(merger->host, list_replicas().back()->host);
    run_for(200ms);
    get_network().reset_connections(get_workload().get_publisher_host());
    run_for(300ms);
    for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
    run_for(4s);
    expect_live_viewer(2s);
    expect_takeover_without_rejection();
    const uint64_t missing_count = recorder.count_missing_units();
    get_network().heal_partitions();
    for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
    finish_run();
    return missing_count;
  }

  void expect_takeover_without_rejection() {
    expect_takeovers(1);
    EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(DelayMs, BackupPublisherTest, testing::Values(0, 300, 600, 900));

TEST_P(BackupPublisherTest, UnitsThatNoMergerReceivedContinueAfterTheTakeover) {
  const auto mergers = start_channel(5);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  expect_live_viewer(2s);
  expect_takeover_without_rejection();
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  finish_run();
}

TEST_P(BackupPublisherTest, UnitsOfALongOutageContinueAfterTheTakeover) {
  const auto mergers = start_channel(3);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(10s);
  erase_disks(mergers);
  run_for(15s);
  expect_takeover_without_rejection();
  finish_run();
}

// The paused leader logs what it was sent when it wakes up.
TEST_P(BackupPublisherTest, UnitsThatWereSentToASilentLeaderAreOutputOnce) {
  const auto mergers = start_channel(5);
  const SequenceRecorder recorder(get_workload().get_viewer_host(),
                                  get_cluster().list_client_addresses(Role::edge), "news");
  run_for(1s);
  for (SimulatedNode* merger : mergers) merger->host.pause();
  run_for(4s);
  expect_live_viewer(2s);
  expect_takeover_without_rejection();
  recorder.expect_consecutive_units();
  for (SimulatedNode* merger : mergers) merger->host.resume();
  finish_run();
}

TEST_P(BackupPublisherTest, LiveViewerGetsEveryUnitIfTheRemainingReplicaLags) {
  const auto mergers = start_channel(5);
  const SequenceRecorder recorder(get_workload().get_viewer_host(),
                                  get_cluster().list_client_addresses(Role::edge), "news");
  run_for(1s);
  for (SimulatedNode* merger : mergers) get_network().partition(merger->host, list_replicas().back()->host);
  run_for(200ms);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  expect_live_viewer(2s);
  expect_takeover_without_rejection();
  recorder.expect_consecutive_units();
  get_network().heal_partitions();
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  finish_run();
}

TEST_P(BackupPublisherTest, ReplayedUnitsSurviveAReconnectToTheSameIngest) {
  EXPECT_EQ(run_reconnect_during_lag(1), 0);
}

TEST_P(BackupPublisherTest, ReplayedUnitsSurviveAReconnectToAnotherIngest) {
  EXPECT_EQ(run_reconnect_during_lag(2), 0);
}

TEST_P(BackupPublisherTest, ReplayedUnitsKeepThePlayoutDelay) {
  plan.workloads.front().request.playout_delay = 3s;
  const auto mergers = start_channel(5);
  const SequenceRecorder recorder(get_workload().get_viewer_host(),
                                  get_cluster().list_client_addresses(Role::edge), "news");
  run_for(2s);
  for (SimulatedNode* merger : mergers) get_network().partition(merger->host, list_replicas().back()->host);
  run_for(500ms);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(8s);
  expect_live_viewer(2s);
  recorder.expect_consecutive_units();
  get_network().heal_partitions();
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  finish_run();
}

TEST_P(BackupPublisherTest, LiveViewerGetsEveryUnitIfNoReplicaRemains) {
  start_channel(6);
  const SequenceRecorder recorder(get_workload().get_viewer_host(),
                                  get_cluster().list_client_addresses(Role::edge), "news");
  run_for(1s);
  const std::vector<SimulatedNode*> mergers = list_replicas();
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  expect_takeover_without_rejection();
  expect_live_viewer(2s);
  recorder.expect_consecutive_units();
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
