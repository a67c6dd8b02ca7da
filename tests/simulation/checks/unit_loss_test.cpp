#include "app/admin/cluster_client.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

/// The parameter is by how many milliseconds the audio lags the video; a negative one delays the video.
class ResumeAfterTakeoverTest : public UnitLossTest, public testing::WithParamInterface<int> {
 protected:
  ResumeAfterTakeoverTest() {
    plan.workloads.front().source.send_lag[GetParam() < 0 ? Source::video : Source::audio] =
        std::abs(GetParam()) * 1ms;
  }
};
INSTANTIATE_TEST_SUITE_P(AudioLag, ResumeAfterTakeoverTest, testing::Values(0, 60, 300, -60));

TEST_P(ResumeAfterTakeoverTest, ViewerGetsTheLastUnitsOfAShorterLog) {
  ASSERT_NO_FATAL_FAILURE(resume_after_second_failure());
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(UnitLossTest, ViewerThatResumesBeyondTheFramesOfAShorterLogGetsTheLastAudio) {
  plan.workloads.front().source.send_lag.video = 300ms;
  ASSERT_NO_FATAL_FAILURE(resume_after_second_failure(6));
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(UnitLossTest, ViewerResumesInTheTailOfAnEndedShowAfterItsQuorumHasReturned) {
  plan.workloads.front().source.send_lag.audio = 300ms;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  Recording& first = add_viewer({first_incarnation, 0}, false);
  first.remaining_bundle_count = 1;
  run_for(1s);
  get_workload().end_stream();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return get_workload().is_publisher_finished(); }, 1s));
  acknowledged_units = list_stored_units(*replicas[0]);
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return first.stop_cursor.has_value(); }, 5s));

  for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  run_for(4s);
  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& second = add_viewer(*first.stop_cursor, false, first.stop_timestamps);
  run_for(3s);
  EXPECT_TRUE(second.is_finished && !second.error);
  EXPECT_THAT(subtract_units(subtract_units(acknowledged_units, first.units), second.units), IsEmpty());
}

TEST_F(UnitLossTest, LiveViewerGetsTheUnitsOfAPartitionedMajority) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const SimulatedNode& node : get_cluster().get_nodes()) {
    if (&node == replicas[0] || &node == replicas[1]) continue;
    for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, node.host);
  }
  run_for(5s);
  expect_takeovers(1);
  expect_live_recording(recording);
  EXPECT_THAT(subtract_units(acknowledged_units, recording.units), IsEmpty());
}

/// The parameter tells whether the followers are paused instead of killed.
class SpareCopyTest : public UnitLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsPaused, SpareCopyTest, testing::Bool());

TEST_P(SpareCopyTest, SpareHasALogSoonAfterItsQuorumIsLost) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {1, 2})
    GetParam() ? replicas[index]->host.pause() : SimulatedCluster::kill_node(*replicas[index]);
  run_for(GetParam() ? 1500ms : 1400ms);
  erase_disks({replicas[0], replicas[1]});
  EXPECT_THAT(list_unstored_units(), IsEmpty());
}

TEST_F(UnitLossTest, PublisherCompletesTheLogIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(Role::ingest);
  run_for(5s);
  expect_takeovers(1);
  expect_complete_log();
}

TEST_F(UnitLossTest, ViewerIsToldOfTheLostUnitsThatAreOlderThanTheReplay) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  // Without coordinators, no spare replaces the lagging replica.
  const std::vector<SimulatedNode*> coordinators = get_cluster().list_nodes(Role::coordinator);
  for (SimulatedNode* coordinator : coordinators) coordinator->host.pause();
  for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
  run_for(2 * min_replay_duration);
  ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
  erase_disks({replicas[0], replicas[1]});
  get_network().heal_partitions();
  for (SimulatedNode* coordinator : coordinators) coordinator->host.resume();
  run_for(8s);
  expect_takeovers(1);

  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& output = add_viewer({first_incarnation, 0}, true);
  run_for(3s);
  expect_live_recording(output);
  EXPECT_GT(get_workload().count_lost_units(), 0);
  EXPECT_EQ(subtract_units(acknowledged_units, output.units).size(), get_workload().count_lost_units());
  for (const Source source : all_sources)
    EXPECT_THAT(output.losses, testing::Contains(testing::Field(&LostRange::source, source)));
  // finish_run checks that the announced ranges cover each unit that this viewer lacks.
  get_workload().add_recording_viewer();
  finish_run();
}

/// The parameter is whether the ingest fails together with the two disks.
class LateReplayTest : public UnitLossTest, public testing::WithParamInterface<bool> {
 protected:
  /// A pinned viewer reads an incomplete log, while the publisher and the ingest pause for `replay_delay`.
  void read_incomplete_log(Duration replay_delay) {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
    // The edges lack the bundles of `exposed_units` afterwards.
    restart_nodes(Role::edge);
    const Recording& output = add_viewer({first_incarnation, 0}, true);
    get_workload().get_publisher_host().pause();
    for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) ingest->host.pause();
    for (const size_t index : {0, 1}) {
      get_cluster().wipe_node(*replicas[index]);
      get_cluster().start_node(*replicas[index]);
    }
    run_for(replay_delay);
    // A standby has no output to serve.
    ASSERT_EQ(output.units.empty(), plan.cluster.policy.payload_copy_count < replication_factor);
    ASSERT_FALSE(output.is_finished);
    for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
      if (GetParam()) SimulatedCluster::kill_node(*ingest);
      ingest->host.resume();
      if (GetParam()) get_cluster().start_node(*ingest);
    }
    get_workload().get_publisher_host().resume();
    run_for(3s);
    expect_every_unit(output);
  }
};
INSTANTIATE_TEST_SUITE_P(IngestFails, LateReplayTest, testing::Bool());

TEST_P(LateReplayTest, ViewerThatReachesTheEndOfAnIncompleteLogFirstGetsTheReplay) {
  read_incomplete_log(1500ms);
}

TEST_P(LateReplayTest, ViewerGetsAReplayAfterALongPause) { read_incomplete_log(6s); }

TEST_F(UnitLossTest, ViewerLosesNothingIfTwoFormerLeadersReturnWithoutACoordinator) {
  plan.cluster.node_counts[Role::merger] = 6;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& pinned = add_viewer({first_incarnation, 0}, true);
  for (const size_t index : {1, 2}) get_network().partition(replicas[0]->host, replicas[index]->host);
  replicas[0]->host.pause();
  run_for(1s);
  for (const size_t index : {1, 2}) replicas[index]->host.pause();
  run_for(4s);
  expect_takeovers(1);
  replicas[0]->host.resume();
  run_for(3s);

  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.pause();
  get_network().heal_partitions();
  for (const size_t index : {1, 2}) replicas[index]->host.resume();
  run_for(3s);
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.resume();
  run_for(3s);
  expect_live_recording(pinned);
  expect_every_unit(pinned);
  finish_run();
}

TEST_F(UnitLossTest, PublisherCompletesTheLogOfTwoRolledBackDisks) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const std::array earlier_data{replicas[0]->data, replicas[1]->data};
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  // The ingest would otherwise supply the missing units.
  restart_nodes(Role::ingest);
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) {
    get_cluster().roll_back_node(*replicas[index], earlier_data[index]);
    get_cluster().start_node(*replicas[index]);
  }
  run_for(3s);
  get_workload().end_stream();
  run_for(3s);
  EXPECT_TRUE(expect_complete_log().is_finished);
}

/// The parameter is how long the two mergers are down, in milliseconds.
class DoubleRestoreTest : public UnitLossTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(DowntimeMs, DoubleRestoreTest, testing::Values(0, 400, 2000, 20'000));

TEST_P(DoubleRestoreTest, LogRegainsTheUnitsThatTheIngestHasKept) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const std::array backups{replicas[0]->data, replicas[1]->data};
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  get_network().heal_partitions();
  run_for(GetParam() * 1ms);
  for (const size_t index : {0, 1}) {
    get_cluster().roll_back_node(*replicas[index], backups[index]);
    get_cluster().start_node(*replicas[index]);
  }
  run_for(4s);
  expect_complete_log();
  finish_run();
}

/// The parameter tells whether the other two replicas are erased instead of killed.
class CutOffSurvivorTest : public UnitLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsErased, CutOffSurvivorTest, testing::Bool());

TEST_P(CutOffSurvivorTest, SpareServesIfNoEdgeReachesTheLastReplica) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  if (GetParam()) erase_disks({replicas[1], replicas[2]});
  run_for(4s);
  for (const SimulatedNode* edge : get_cluster().list_nodes(Role::edge))
    get_network().partition(replicas[0]->host, edge->host);
  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& output = add_viewer({first_incarnation, 0}, true);
  run_for(6s);
  expect_every_unit(output);
}

TEST_F(UnitLossTest, ViewerOfAnOutdatedCopyGetsEveryUnitIfTheMajorityReturns) {
  ASSERT_NO_FATAL_FAILURE(restore_majority_after_takeover([this] {
    for (const size_t index : {0, 1}) replicas[index]->host.resume();
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  finish_run();
}

TEST_F(UnitLossTest, ViewerGetsEveryUnitIfTheMajorityRestartsWithFramesWhoseAudioItLacks) {
  plan.workloads.front().source.send_lag.audio = 100ms;
  ASSERT_NO_FATAL_FAILURE(restore_majority_after_takeover([this] {
    for (const size_t index : {0, 1}) {
      SimulatedCluster::kill_node(*replicas[index]);
      replicas[index]->host.resume();
      get_cluster().start_node(*replicas[index]);
    }
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  finish_run();
}

/// The parameters are the source that lags, and its lag in milliseconds.
class LaggingSourceTest : public UnitLossTest, public testing::WithParamInterface<std::tuple<Source, int>> {};
INSTANTIATE_TEST_SUITE_P(Lags, LaggingSourceTest,
                         testing::Combine(testing::ValuesIn(all_sources), testing::Values(100, 400)));

TEST_P(LaggingSourceTest, ViewerGetsTheLastUnitsOfAMergerThatReturnsWithoutAQuorum) {
  const auto [source, lag_ms] = GetParam();
  plan.workloads.front().source.send_lag[source] = lag_ms * 1ms;
  ASSERT_NO_FATAL_FAILURE(restore_majority_after_takeover([this] {
    // A restarted merger does not vote while the other one is away.
    SimulatedCluster::kill_node(*replicas[0]);
    replicas[0]->host.resume();
    get_cluster().start_node(*replicas[0]);
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  replicas[1]->host.resume();
  finish_run();
}

/// The publisher and two mergers fail, and an operator ends the channel.
class OperatorEndTest : public UnitLossTest {
 protected:
  void fail_publisher_and_majority() {
    get_workload().get_publisher_host().pause();
    run_for(100ms);
    acknowledged_units = list_stored_units(*replicas[0]);
    get_network().reset_connections(get_workload().get_publisher_host());
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
    run_for(3s);
  }

  void end_channel() {
    ClusterClient client(run->get_simulation().add_host("operator"),
                         {get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
    client.execute_request({AdminAction::end_channel, "news"}, [](const AdminResult&) {});
    run_for(3s);
  }

  void expect_complete_output(const Recording& recording) const {
    EXPECT_TRUE(recording.is_finished && !recording.error);
    EXPECT_THAT(subtract_units(acknowledged_units, recording.units), IsEmpty());
  }
};

TEST_F(OperatorEndTest, CompleteCopyOutputsAllUnitsAndTheEnd) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  fail_publisher_and_majority();
  end_channel();
  expect_complete_output(recording);
}

TEST_F(OperatorEndTest, ViewerThatHasAllUnitsOfALostMajorityGetsTheEnd) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  fail_publisher_and_majority();
  erase_disks({replicas[0], replicas[1]});
  run_for(3s);
  ASSERT_FALSE(recording.is_finished);
  end_channel();
  expect_complete_output(recording);
}

TEST_F(OperatorEndTest, OutdatedCopyDoesNotEndWithoutTheLastUnits) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  fail_publisher_and_majority();
  end_channel();
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  run_for(5s);
  expect_complete_output(recording);
}

}  // namespace
}  // namespace tracksplit
