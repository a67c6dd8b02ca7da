// Two replicas fail, and the third lacks acknowledged units.

#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

TEST_F(UnitLossTest, LiveViewerGetsTheUnitsOfAnAbsentMajorityIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  restart_nodes(Role::ingest);
  run_for(5s);
  expect_takeovers(1);
  expect_every_unit(recording);
}

/// A live viewer reads the channel while `replicas[2]` lags.
class AbsentMajorityTest : public UnitLossTest {
 protected:
  void start_lag() {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    add_viewer({first_incarnation, 0}, false);
    run_for(1s);
    ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  }

  void expect_every_unit_without_majority() {
    ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
    while (get_cluster().list_nodes(Role::merger).size() < 5) get_cluster().add_node(Role::merger);
    run_for(5s);
    expect_takeovers(1);
    expect_every_unit(recordings.front());
  }
};

TEST_F(AbsentMajorityTest, LiveViewerGetsEveryUnitIfThePreviousIngestFails) {
  plan.cluster.node_counts[Role::ingest] = 2;
  ASSERT_NO_FATAL_FAILURE(start_lag());
  // The publisher moves from the first ingest to the second.
  get_network().reset_connections(get_workload().get_publisher_host());
  run_for(300ms);
  SimulatedCluster::kill_node(*get_cluster().list_nodes(Role::ingest).front());
  expect_every_unit_without_majority();
}

TEST_F(AbsentMajorityTest, LiveViewerGetsEveryUnitIfTheLagExceedsTheRetainedUnits) {
  // A spare merger would replace the lagging replica.
  plan.cluster.node_counts[Role::merger] = 3;
  ASSERT_NO_FATAL_FAILURE(start_lag());
  run_for(min_replay_duration + 1s);
  expect_every_unit_without_majority();
}

TEST_F(UnitLossTest, ViewerGetsTheCaptionsThatWereLateAtTheTakeover) {
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {
      make_synthetic_pipeline({fast, fast, make_synthetic_stage_config({.delay = 400ms}), fast})};
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(4s);
  ASSERT_THAT(subtract_units(acknowledged_units, recording.units), IsEmpty());
  skipped_units = subtract_units(acknowledged_units, recording.captions);
  std::erase_if(skipped_units, [](const auto& unit) { return unit.first == Source::video; });
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(UnitLossTest, IncompleteLogDoesNotEndWhileItsPublisherCanReturn) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  get_workload().get_publisher_host().pause();
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(Role::ingest);
  restart_nodes(Role::edge);
  run_for(5s);
  const Recording& output = add_viewer({first_incarnation, 0}, true);
  run_for(2s);
  EXPECT_FALSE(output.is_finished);
  get_workload().get_publisher_host().resume();
  run_for(3s);
  expect_every_unit(output);
}

TEST_F(UnitLossTest, SpareHasTheLogBeforeItsLastHolderIsErased) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(800ms);
  erase_disks({replicas[0], replicas[1]});
  EXPECT_THAT(list_unstored_units(), IsEmpty());
}

class LossyRestoreTest : public UnitLossTest {
 protected:
  /// Rolls the majority back while `replicas[2]` lags. `inject_fault` runs while the majority is down.
  void expect_every_unit_after_restore(const std::function<void()>& inject_fault) {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    const std::array backups{replicas[0]->data, replicas[1]->data};
    ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
    inject_fault();
    get_network().heal_partitions();
    for (const size_t index : {0, 1}) {
      get_cluster().roll_back_node(*replicas[index], backups[index]);
      get_cluster().start_node(*replicas[index]);
    }
    run_for(3s);
    EXPECT_THAT(list_unstored_units(), IsEmpty());
  }
};

TEST_F(LossyRestoreTest, BackupsOfTwoMergersAreRestoredWhileTheIngestRestarts) {
  expect_every_unit_after_restore([this] { restart_nodes(Role::ingest); });
}

TEST_F(LossyRestoreTest, BackupsOfTwoMergersAreRestoredAfterTheThirdHasRestarted) {
  expect_every_unit_after_restore([this] {
    // The rings have dropped the units afterwards.
    run_for(2 * min_replay_duration);
    SimulatedCluster::kill_node(*replicas[2]);
    get_cluster().start_node(*replicas[2]);
  });
}

TEST_F(UnitLossTest, ViewerWithDefaultOptionsGetsConsecutiveIndexesAtATakeover) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  std::vector<BundleIndex> skip_targets;
  const Viewer viewer(
      get_workload().get_viewer_host(),
      {.addresses = get_cluster().list_client_addresses(Role::edge), .channel = "news"},
      {.on_bundle = [](const Bundle&) {},
       .on_skip = [&](const BundlesSkipped& skip) { skip_targets.push_back(skip.end_bundle); }});
  run_for(1s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(3s);
  expect_takeovers(1);
  EXPECT_EQ(viewer.get_cursor().value().incarnation, get_live_viewer().history.incarnation);
  EXPECT_THAT(skip_targets, IsEmpty());
}

}  // namespace
}  // namespace tracksplit
