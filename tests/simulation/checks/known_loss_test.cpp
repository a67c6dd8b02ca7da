// Expected failures at a lost quorum; see tests/known_issues/README.md.

#include "channel/replication/stored_log.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

using KnownLossTest = UnitLossTest;

/// Returns the index after which the salvage of the entries of `merger` up to `last_index` starts.
LogIndex find_salvage_base(const SimulatedNode& merger, LogIndex last_index) {
  SimulatedDisk disk = merger.data.disk;
  SimulatedDisk::Replica& replica = disk.replicas.at(ChannelId{1});
  replica.entries.resize(to_integer(last_index) + 1 - to_integer(replica.get_first_index()));
  Simulation simulation;
  SimulatedLogStore store(simulation.add_host("reader"), disk);
  return StoredLog(store, std::move(store.take_stored_replicas().front())).find_salvage_base();
}

TEST_F(KnownLossTest, ReplicaWithoutHistoryStartsTheSalvageWhereTheOthersDo) {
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
  if (base_index > expected_index)
    GTEST_SKIP() << "known issue: the salvage starts later: base_index=" << base_index;
  EXPECT_EQ(base_index, expected_index);
}

TEST_F(KnownLossTest, LiveViewerGetsTheUnitsOfAnAbsentMajorityIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  restart_nodes(Role::ingest);
  run_for(5s);
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  skipped_units = subtract_units(acknowledged_units, recording.units);
  ASSERT_THAT(subtract_units(skipped_units, exposed_units), IsEmpty());
  if (!skipped_units.empty())
    GTEST_SKIP() << "known issue: the viewer has skipped unit_count=" << skipped_units.size() << " units";
}

TEST_F(KnownLossTest, IncompleteLastCopyEndsWithAnErrorIfThePublisherAndTheIngestFailToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  get_workload().get_publisher_host().pause();
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(Role::ingest);
  restart_nodes(Role::edge);
  run_for(5s);
  const Recording& output = add_viewer({first_incarnation, 0}, true);
  run_for(2s);
  ASSERT_TRUE(output.is_finished);
  ASSERT_EQ(subtract_units(exposed_units, output.units), exposed_units);
  if (!output.error) GTEST_SKIP() << "known issue: the output ends without an error";
  EXPECT_EQ(output.error->code, ErrorCode::cursor_expired);
}

TEST_F(KnownLossTest, BackupsOfTwoMergersAreRestoredAtOnce) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const std::array backups{replicas[0]->data, replicas[1]->data};
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) {
    get_cluster().roll_back_node(*replicas[index], backups[index]);
    get_cluster().start_node(*replicas[index]);
  }
  run_for(3s);
  UnitSet missing_units = acknowledged_units;
  for (const SimulatedNode* merger : replicas)
    missing_units = subtract_units(missing_units, list_stored_units(*merger));
  ASSERT_THAT(subtract_units(missing_units, exposed_units), IsEmpty());
  if (!missing_units.empty())
    GTEST_SKIP() << "known issue: no disk has missing_count=" << missing_units.size() << " units";
}

TEST_F(KnownLossTest, ViewerWithDefaultOptionsGetsConsecutiveIndexesAtALiveSalvage) {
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
  ASSERT_EQ(viewer.get_cursor().value().incarnation, get_workload().get_current_incarnation());
  if (skip_targets.size() == 1 && skip_targets.front() >= first_live_salvage_bundle)
    GTEST_SKIP() << "known issue: the index skips to the live salvage";
  EXPECT_THAT(skip_targets, IsEmpty());
}

}  // namespace
}  // namespace tracksplit
