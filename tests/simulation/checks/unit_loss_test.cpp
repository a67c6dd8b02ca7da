#include "app/admin/cluster_client.h"
#include "channel/replication/stored_log.h"
#include "known_issues/expected_failure.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

/// The parameter is by how many milliseconds the audio lags the video; a negative one delays the video.
class SalvageResumeTest : public UnitLossTest, public testing::WithParamInterface<int> {
 protected:
  SalvageResumeTest() {
    plan.workloads.front().source.send_lag[GetParam() < 0 ? Source::video : Source::audio] =
        std::abs(GetParam()) * 1ms;
  }
};
INSTANTIATE_TEST_SUITE_P(AudioLag, SalvageResumeTest, testing::Values(0, 60, 300, -60));

TEST_P(SalvageResumeTest, ViewerGetsTheLastUnitsOfAShorterLog) {
  ASSERT_NO_FATAL_FAILURE(resume_in_salvage_of_shorter_log());
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_P(SalvageResumeTest, PlainViewerGetsTheLastUnitsOfAShorterLog) {
  plan.workloads.front().accepts_salvage = false;
  ASSERT_NO_FATAL_FAILURE(resume_in_salvage_of_shorter_log());
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(UnitLossTest, PlainViewerResumesInsideItsSecondSalvage) {
  plan.workloads.front().source.send_lag.audio = 300ms;
  plan.workloads.front().accepts_salvage = false;
  ASSERT_NO_FATAL_FAILURE(resume_in_salvage_of_shorter_log());
  const Recording& whole = recordings.back();
  ASSERT_EQ(whole.accepted_cursors.size(), 3);
  const Recording& resumed = add_viewer(whole.accepted_cursors[1], false);
  run_for(1s);
  EXPECT_THAT(resumed.accepted_cursors,
              testing::ElementsAreArray(std::span(whole.accepted_cursors).subspan(1)));
}

TEST_F(UnitLossTest, ViewerResumesInsideTheLiveSalvageOfAnEndedShowAfterItsQuorumHasReturned) {
  plan.workloads.front().source.send_lag.audio = 300ms;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  Recording& first = add_viewer({first_incarnation, 0}, false);
  first.stops_in_salvage = true;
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
  const Recording& second = add_viewer(*first.stop_cursor, false);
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
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  ASSERT_EQ(recording.viewer->get_cursor().value().incarnation, get_workload().get_current_incarnation());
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
  UnitSet missing_units = acknowledged_units;
  for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
    missing_units = subtract_units(missing_units, list_stored_units(*merger));
  EXPECT_THAT(missing_units, IsEmpty());
}

TEST_F(UnitLossTest, IncompleteLastCopyEndsWithAnErrorIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(Role::ingest);
  run_for(5s);
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  expect_error_after_surviving_units();
}

/// Returns the index after which the salvage of the entries of `merger` up to `last_index` starts.
LogIndex find_salvage_base(const SimulatedNode& merger, LogIndex last_index) {
  SimulatedDisk disk = merger.data.disk;
  SimulatedDisk::Replica& replica = disk.replicas.at(ChannelId{1});
  replica.entries.resize(to_integer(last_index) + 1 - to_integer(replica.get_first_index()));
  Simulation simulation;
  SimulatedLogStore store(simulation.add_host("reader"), disk);
  return StoredLog(store, std::move(store.take_stored_replicas().front())).find_salvage_base();
}

TEST_F(UnitLossTest, ReplicaWithoutHistoryStartsTheSalvageWhereTheOthersDo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  SimulatedCluster::kill_node(*replicas[2]);
  const SimulatedNode* spare = nullptr;
  LogIndex leader_index{};
  const auto get_last_index = [](const SimulatedNode& merger) {
    const SimulatedDisk::Replica& replica = merger.data.disk.replicas.at(first_incarnation);
    return replica.get_first_index() + replica.entries.size() - 1;
  };
  get_cluster().add_entry_observer([&](NodeId node, ChannelId, LogIndex, const LogEntry&) {
    if (spare != nullptr || std::ranges::count(replicas, get_cluster().find_node(node)) != 0) return;
    spare = get_cluster().find_node(node);
    leader_index = get_last_index(*replicas[0]);
  });
  ASSERT_TRUE(run->get_simulation().run_until(
      [&] {
        return spare != nullptr && spare->data.disk.replicas.contains(first_incarnation) &&
               get_last_index(*spare) >= leader_index &&
               get_last_index(*replicas[1]) >= get_last_index(*spare);
      },
      3s));
  ASSERT_TRUE(spare->data.disk.replicas.at(first_incarnation).state.is_history_missing);
  const LogIndex last_index = get_last_index(*spare);
  const uint64_t base_index = to_integer(find_salvage_base(*spare, last_index));
  const uint64_t expected_index = to_integer(find_salvage_base(*replicas[1], last_index));
  EXPECT_EQ(base_index, expected_index);
}

/// The parameter is whether the ingest fails together with the two disks.
class LateReportTest : public UnitLossTest, public testing::WithParamInterface<bool> {
 protected:
  /// A pinned viewer reads an incomplete log, while the publisher and the ingest pause for `report_delay`.
  void read_incomplete_log(Duration report_delay) {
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
    run_for(report_delay);
    ASSERT_FALSE(output.units.empty());
    for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
      if (GetParam()) SimulatedCluster::kill_node(*ingest);
      ingest->host.resume();
      if (GetParam()) get_cluster().start_node(*ingest);
    }
    get_workload().get_publisher_host().resume();
    run_for(3s);
    ASSERT_TRUE(output.is_finished);
    ASSERT_EQ(subtract_units(exposed_units, output.units), exposed_units);
  }
};
INSTANTIATE_TEST_SUITE_P(IngestFails, LateReportTest, testing::Bool());

TEST_P(LateReportTest, ViewerThatReachesTheEndOfAnIncompleteLogFirstGetsAnError) {
  ASSERT_NO_FATAL_FAILURE(read_incomplete_log(1500ms));
  EXPECT_EQ(recordings.front().error.value_or(Error{}).code, ErrorCode::cursor_expired);
}

TEST_P(LateReportTest, ViewerGetsAnErrorIfTheReportExceedsItsTimeout) {
  ASSERT_NO_FATAL_FAILURE(read_incomplete_log(6s));
  const std::optional<Error>& error = recordings.front().error;
  EXPECT_KNOWN_ISSUE(!error) << "the output ends without an error";
  EXPECT_EQ(error->code, ErrorCode::cursor_expired);
}

TEST_F(UnitLossTest, LastCopyWhoseEndALaterLeaderReplacesReportsNoLoss) {
  plan.cluster.node_counts[Role::merger] = 6;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& pinned = add_viewer({first_incarnation, 0}, true);
  for (const size_t index : {1, 2}) get_network().partition(replicas[0]->host, replicas[index]->host);
  replicas[0]->host.pause();
  run_for(1s);
  for (const size_t index : {1, 2}) replicas[index]->host.pause();
  run_for(4s);
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  // The former leader appends an end to its shorter log, which becomes the last copy.
  replicas[0]->host.resume();
  run_for(3s);
  const Directory& directory = *get_cluster().list_nodes(Role::ingest).front()->process->directory;
  ASSERT_NE(directory.find_channel(first_incarnation)->last_copy, NodeId::none);

  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.pause();
  get_network().heal_partitions();
  for (const size_t index : {1, 2}) replicas[index]->host.resume();
  run_for(3s);
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.resume();
  run_for(3s);
  EXPECT_TRUE(pinned.is_finished);
  EXPECT_EQ(pinned.error.value_or(Error{}).message, "");
  finish_run();
}

TEST_F(UnitLossTest, LogOfTwoRolledBackDisksEndsWithAnError) {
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
  expect_error_after_surviving_units();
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
  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& output = add_viewer({first_incarnation, 0}, true);
  run_for(2s);
  ASSERT_TRUE(output.is_finished);
  EXPECT_FALSE(output.error);
  EXPECT_THAT(subtract_units(acknowledged_units, output.units), IsEmpty());
  finish_run();
}

/// The parameter tells whether the other two replicas are erased instead of killed.
class CutOffLastCopyTest : public UnitLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsErased, CutOffLastCopyTest, testing::Bool());

TEST_P(CutOffLastCopyTest, SpareServesIfNoEdgeReachesTheLastReplica) {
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
  const Recording& salvage = add_viewer({first_incarnation, first_salvage_bundle}, true);
  run_for(6s);
  EXPECT_TRUE(salvage.is_finished && !salvage.error);
  EXPECT_THAT(subtract_units(subtract_units(acknowledged_units, output.units), salvage.units), IsEmpty());
}

/// The parameter is `accepts_salvage`.
class SalvageExtensionTest : public UnitLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AcceptsSalvage, SalvageExtensionTest, testing::Bool());

TEST_P(SalvageExtensionTest, ViewerInTheSalvageOfAnOutdatedCopyGetsTheUnitsOfAReturningMajority) {
  plan.workloads.front().accepts_salvage = GetParam();
  ASSERT_NO_FATAL_FAILURE(extend_salvage_of_outdated_copy([this] {
    for (const size_t index : {0, 1}) replicas[index]->host.resume();
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  finish_run();
}

TEST_P(SalvageExtensionTest, NewLeaderExtendsTheSalvageWithTheFramesWhoseAudioItLacks) {
  plan.workloads.front().accepts_salvage = GetParam();
  plan.workloads.front().source.send_lag.audio = 100ms;
  ASSERT_NO_FATAL_FAILURE(extend_salvage_of_outdated_copy([this] {
    for (const size_t index : {0, 1}) {
      SimulatedCluster::kill_node(*replicas[index]);
      replicas[index]->host.resume();
      get_cluster().start_node(*replicas[index]);
    }
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  finish_run();
}

/// The parameters are `accepts_salvage`, the source that lags, and its lag in milliseconds.
class SalvageTailTest : public UnitLossTest,
                        public testing::WithParamInterface<std::tuple<bool, Source, int>> {};
INSTANTIATE_TEST_SUITE_P(Lags, SalvageTailTest,
                         testing::Combine(testing::Bool(), testing::ValuesIn(all_sources),
                                          testing::Values(100, 400)));

TEST_P(SalvageTailTest, ViewerGetsTheLastUnitsOfAMergerThatReturnsWithoutAQuorum) {
  const auto [accepts_salvage, source, lag_ms] = GetParam();
  plan.workloads.front().accepts_salvage = accepts_salvage;
  plan.workloads.front().source.send_lag[source] = lag_ms * 1ms;
  ASSERT_NO_FATAL_FAILURE(extend_salvage_of_outdated_copy([this] {
    // A restarted merger does not vote while the other one is away.
    SimulatedCluster::kill_node(*replicas[0]);
    replicas[0]->host.resume();
    get_cluster().start_node(*replicas[0]);
  }));
  EXPECT_THAT(skipped_units, IsEmpty());
  replicas[1]->host.resume();
  finish_run();
}

/// The publisher and two mergers fail, and an operator ends the channel. The parameter is `accepts_salvage`.
class OperatorEndTest : public UnitLossTest, public testing::WithParamInterface<bool> {
 protected:
  OperatorEndTest() { plan.workloads.front().accepts_salvage = GetParam(); }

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
INSTANTIATE_TEST_SUITE_P(AcceptsSalvage, OperatorEndTest, testing::Bool());

TEST_P(OperatorEndTest, CompleteLastCopyOutputsAllUnitsAndTheEnd) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  fail_publisher_and_majority();
  end_channel();
  expect_complete_output(recording);
}

TEST_P(OperatorEndTest, ViewerThatHasAllUnitsOfALostMajorityGetsTheEnd) {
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

TEST_P(OperatorEndTest, OutdatedLastCopyWaitsForTheQuorum) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  fail_publisher_and_majority();
  end_channel();
  EXPECT_FALSE(recording.is_finished);
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  run_for(5s);
  expect_complete_output(recording);
}

}  // namespace
}  // namespace tracksplit
