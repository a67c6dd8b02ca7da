#include "adapters/directory/orphans.h"
#include "known_issues/expected_failure.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/stream_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

constexpr ChannelId first_incarnation{1};

class LastCopyTest : public ScriptedRunTest {
 protected:
  struct Reading {
    size_t bundle_count = 0;
    std::map<BundleIndex, Bundle> bundles;
    bool is_finished = false;
    std::optional<Error> error;
  };

  /// Returns what a pinned viewer gets within two seconds.
  Reading read_output(BundleIndex first_bundle = 0) {
    Reading reading;
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .cursor = Cursor{first_incarnation, first_bundle},
                         .pin_incarnation = true},
                        {.on_bundle =
                             [&](const Bundle& bundle) {
                               ++reading.bundle_count;
                               reading.bundles.emplace(bundle.index, bundle);
                             },
                         .on_finished =
                             [&](const std::optional<Error>& error) {
                               reading.is_finished = true;
                               reading.error = error;
                             }});
    run_for(2s);
    return reading;
  }

  /// Empties the caches of the edges.
  void restart_edges() {
    for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
      SimulatedCluster::kill_node(*edge);
      get_cluster().start_node(*edge);
    }
    run_for(1s);
  }

  const Directory& get_directory() {
    return *get_cluster().list_nodes(Role::ingest).front()->process->directory;
  }
  const ChannelEntry* find_entry() { return get_directory().find_channel(first_incarnation); }
  size_t count_live_bundles() { return get_workload().get_viewers().front().bundle_count; }

  std::vector<SimulatedNode*> list_holders() {
    std::vector<SimulatedNode*> holders;
    for (const NodeId id : list_remaining_holders(*find_entry(), get_directory().get_nodes()))
      holders.push_back(get_cluster().find_node(id));
    return holders;
  }

  /// Erases the followers, and returns the leader once spares have copied its log.
  SimulatedNode& lose_majority() {
    plan.cluster.node_counts[Role::merger] = 8;
    start_run();
    const std::vector<SimulatedNode*> replicas = list_replicas();
    erase_disks({replicas[1], replicas[2]});
    run_for(5s);
    EXPECT_EQ(find_entry()->last_copy, replicas[0]->data.id);
    return *replicas[0];
  }
};

TEST_F(LastCopyTest, EndedShowIsServedAndKeptWhileItsMajorityIsDown) {
  plan.cluster.node_counts[Role::merger] = 3;
  plan.cluster.policy.retention = 10s;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(2s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(20s);
  restart_edges();
  const Reading reading = read_output();
  EXPECT_EQ(reading.bundle_count, count_live_bundles());
  EXPECT_TRUE(reading.is_finished && !reading.error);

  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  run_for(12s);
  EXPECT_EQ(find_entry(), nullptr);
}

TEST_F(LastCopyTest, EndedShowDoesNotExpireWhileAllOfItsMergersAreDown) {
  plan.cluster.policy.retention = 10s;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(2s);
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  run_for(20s);
  for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  restart_edges();
  EXPECT_EQ(read_output().bundle_count, count_live_bundles());
}

TEST_F(LastCopyTest, SparesCopyAnEndedShowWithoutAQuorum) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(2s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(8s);
  SimulatedCluster::kill_node(*replicas[2]);
  restart_edges();
  run_for(1s);
  EXPECT_GT(read_output().bundle_count, count_live_bundles() / 2);
  EXPECT_GT(read_output(first_salvage_bundle).bundle_count, 0);
}

/// The parameter is the index of the replica that remains; 0 is the leader.
class LiveLastCopyTest : public LastCopyTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(RemainingReplica, LiveLastCopyTest, testing::Values(0, 1));

TEST_P(LiveLastCopyTest, ServesWithoutASuccessorAndYieldsToALeaderWithoutACoordinator) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  restart_edges();
  EXPECT_GE(read_output().bundle_count, count_live_bundles() - 2);
  EXPECT_GT(read_output(first_salvage_bundle).bundle_count, 0);

  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.pause();
  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  run_for(10s);
  ASSERT_NE(find_entry()->last_copy, NodeId::none);
  expect_live_viewer(20s);
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.resume();
  run_for(5s);
  EXPECT_EQ(find_entry()->last_copy, NodeId::none);
  finish_run();
}

TEST_P(LiveLastCopyTest, StaysWhenTheMajorityIsLostAfterSparesHaveCopiedIt) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  const NodeId remaining_id = majority[GetParam()]->data.id;
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(6s);
  ASSERT_EQ(find_entry()->last_copy, remaining_id);
  // The spare's latest report still counts on the erased mergers for a quorum.
  SimulatedNode& spare = *get_cluster().find_node(find_entry()->replicas.back());
  ASSERT_NE(spare.data.id, remaining_id);
  spare.host.pause();
  erase_disks(majority);
  run_for(2 * orphan_report_interval);
  spare.host.resume();
  run_for(2s);
  EXPECT_TRUE(find_entry()->has_lost_majority);
  EXPECT_EQ(find_entry()->last_copy, remaining_id);
}

TEST_P(LiveLastCopyTest, NewCoordinatorChoosesNoSpareBeforeTheReplicaHasReported) {
  plan.cluster.node_counts[Role::merger] = 6;
  SimulatedNode* awaited_merger = nullptr;
  start_run([&](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
    if (awaited_merger != nullptr && &sender == &awaited_merger->host && frame.type == RegisterNode::type)
      std::exchange(awaited_merger, nullptr)->host.pause();
  });
  std::vector<SimulatedNode*> majority = list_replicas();
  SimulatedNode& remaining = *majority[GetParam()];
  std::erase(majority, &remaining);
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(6s);
  ASSERT_EQ(find_entry()->last_copy, remaining.data.id);

  std::vector<SimulatedNode*> spares;
  for (const NodeId id : find_entry()->replicas) spares.push_back(get_cluster().find_node(id));
  std::erase(spares, &remaining);
  for (SimulatedNode* spare : spares) spare->host.pause();
  awaited_merger = &remaining;
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) {
    SimulatedCluster::kill_node(*coordinator);
    get_cluster().start_node(*coordinator);
  }
  ASSERT_TRUE(run->get_simulation().run_until([&] { return awaited_merger == nullptr; }, 10s));
  for (SimulatedNode* spare : spares) spare->host.resume();
  run_for(2 * orphan_report_interval);
  for (const SimulatedNode* spare : spares) EXPECT_NE(find_entry()->last_copy, spare->data.id);
  remaining.host.resume();
  run_for(1s);
  EXPECT_NE(find_entry()->last_copy, NodeId::none);
}

TEST_P(LiveLastCopyTest, EmptySpareDoesNotReplaceASlowLastCopy) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  SimulatedNode& remaining = *majority[GetParam()];
  std::erase(majority, &remaining);
  for (SimulatedNode* merger : majority) SimulatedCluster::cut_power(*merger);
  const auto is_serving = [&] { return find_entry()->last_copy == remaining.data.id; };
  const auto is_replaced = [&] { return !is_serving() && find_entry()->last_copy != NodeId::none; };
  ASSERT_TRUE(run->get_simulation().run_until(is_serving, 3s));
  remaining.host.pause();
  EXPECT_FALSE(run->get_simulation().run_until(is_replaced, 1200ms));
  EXPECT_GT(find_entry()->placement_version, 1);
}

TEST_P(LiveLastCopyTest, SalvagesOfTwoOutagesShareNoIndex) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  const Reading first = read_output(first_salvage_bundle);
  ASSERT_GT(first.bundle_count, 1);
  const BundleIndex second_index = first.bundles.begin()->first + 1;
  restart_edges();
  EXPECT_EQ(read_output(second_index).bundle_count, first.bundle_count - 1);

  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  run_for(8s);
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  const Reading second = read_output(first_salvage_bundle);
  ASSERT_GT(second.bundle_count, 0);
  for (const auto& [index, bundle] : second.bundles) ASSERT_FALSE(first.bundles.contains(index));
  EXPECT_EQ(read_output(second_index).error.value().code, ErrorCode::cursor_expired);
}

TEST_F(LastCopyTest, MajorityThatOnlyTheCoordinatorAndOneReplicaCannotReachStaysOnAir) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  std::vector<SimulatedNode*> outside = get_cluster().list_nodes(Role::coordinator);
  outside.push_back(replicas[2]);
  for (const SimulatedNode* node : outside) {
    for (const size_t index : {0, 1}) get_network().partition(node->host, replicas[index]->host);
  }
  run_for(8s);
  ASSERT_EQ(find_entry()->last_copy, replicas[2]->data.id);
  expect_live_viewer(500ms);
  get_network().heal_partitions();
  run_for(3s);
  finish_run();
}

TEST_F(LastCopyTest, SpareServesAfterTheLastReplicaAndAnotherSpareFailTogether) {
  SimulatedNode& last_replica = lose_majority();
  const size_t salvage_count = read_output(first_salvage_bundle).bundle_count;
  std::vector<SimulatedNode*> spares = list_holders();
  std::erase(spares, &last_replica);
  for (SimulatedNode* merger : {&last_replica, spares.front()}) SimulatedCluster::kill_node(*merger);
  restart_edges();
  run_for(2s);
  const Reading reading = read_output();
  EXPECT_GT(reading.bundle_count, 60);
  EXPECT_TRUE(reading.is_finished && !reading.error);
  EXPECT_EQ(read_output(first_salvage_bundle).bundle_count, salvage_count);
}

TEST_F(LastCopyTest, SpareGetsTheWholeSalvageBeforeTheHistory) {
  plan.cluster.node_counts[Role::merger] = 8;
  start_run();
  run_for(1s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  const SimulatedDisk::Replica& source = replicas[2]->data.disk.replicas.at(first_incarnation);
  std::optional<LogIndex> first_copied_index;
  get_cluster().add_entry_observer([&](NodeId node, ChannelId channel, LogIndex index, const LogEntry&) {
    if (channel == first_incarnation && std::ranges::count(replicas, get_cluster().find_node(node)) == 0)
      first_copied_index = first_copied_index.value_or(index);
  });
  ASSERT_TRUE(run->get_simulation().run_until([&] { return first_copied_index.has_value(); }, 10s));
  // The salvage starts where the checkpoint before the last one does, because no entry proves the last
  // committed.
  std::vector<LogIndex> replay_starts;
  for (const LogEntry& entry : source.entries) {
    if (const auto* checkpoint = std::get_if<CheckpointRecord>(&entry.record))
      replay_starts.push_back(checkpoint->replay_from);
  }
  ASSERT_GE(replay_starts.size(), 2);
  EXPECT_LE(to_integer(*first_copied_index), to_integer(replay_starts.end()[-2]));
}

TEST_F(LastCopyTest, PartialCopyIsServedAndEndsWithAnError) {
  SimulatedNode& last_replica = lose_majority();
  const size_t complete_count = read_output().bundle_count;
  std::vector<SimulatedNode*> spares = list_holders();
  std::erase(spares, &last_replica);
  for (SimulatedNode* spare : spares) {
    SimulatedCluster::kill_node(*spare);
    std::deque<LogEntry>& entries = spare->data.disk.replicas.at(first_incarnation).entries;
    entries.resize(entries.size() * 3 / 4);
  }
  erase_disks({&last_replica});
  for (SimulatedNode* spare : spares) get_cluster().start_node(*spare);
  restart_edges();
  run_for(4s);
  for (const BundleIndex first_bundle : {BundleIndex{0}, first_salvage_bundle}) {
    const Reading reading = read_output(first_bundle);
    EXPECT_GT(reading.bundle_count, 0);
    EXPECT_LT(reading.bundle_count, complete_count);
    EXPECT_EQ(reading.error.value().message, "the rest of incarnation=1 is lost");
  }
}

TEST_F(LastCopyTest, SalvageEndsWithAnErrorAtADamagedEntry) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  SimulatedCluster::kill_node(*replicas[0]);
  erase_disks({replicas[1], replicas[2]});
  SimulatedDisk::Replica& replica = replicas[0]->data.disk.replicas.at(first_incarnation);
  replica.damaged_indexes.insert(LogIndex{replica.entries.size() - 20});
  get_cluster().start_node(*replicas[0]);
  run_for(8s);
  ASSERT_TRUE(find_entry()->has_lost_majority);
  restart_edges();
  for (const BundleIndex first_bundle : {BundleIndex{0}, first_salvage_bundle}) {
    const Reading reading = read_output(first_bundle);
    EXPECT_GT(reading.bundle_count, 0);
    EXPECT_EQ(reading.error.value_or(Error{}).code, ErrorCode::cursor_expired);
  }
}

TEST_F(LastCopyTest, BestCopyThatLacksAcknowledgedUnitsEndsWithAnError) {
  plan.faults.exceeds_durability_promise = true;
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
  run_for(300ms);
  erase_disks({replicas[0], replicas[1]});
  run_for(5s);
  ASSERT_TRUE(find_entry()->has_lost_majority);
  restart_edges();
  for (const BundleIndex first_bundle : {BundleIndex{0}, first_salvage_bundle}) {
    const Reading reading = read_output(first_bundle);
    EXPECT_GT(reading.bundle_count, 0);
    EXPECT_EQ(reading.error.value_or(Error{}).message, "the rest of incarnation=1 is lost");
  }
}

TEST_F(LastCopyTest, LiveViewerGetsTheUnitsThatOnlyTheAbsentMajorityHolds) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  std::set<uint64_t> sequences;
  const Viewer viewer(get_workload().get_viewer_host(),
                      {.addresses = get_cluster().list_client_addresses(Role::edge), .channel = "news"},
                      {.on_bundle = [&](const Bundle& bundle) {
                        for (const OutputUnit& frame : bundle.video.frames) {
                          if (!frame.unit.has_flag(unit_flags::decode_only))
                            sequences.insert(frame.unit.sequence);
                        }
                      }});
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
  run_for(200ms);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(4s);
  ASSERT_FALSE(sequences.empty());
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  run_for(3s);
  const Reading reading = read_output();
  ASSERT_GT(reading.bundle_count, 60);
  size_t missing_count = 0;
  for (const auto& [index, bundle] : reading.bundles) {
    if (bundle.video.frames.empty()) continue;
    const Unit& frame = bundle.video.frames.back().unit;
    if (frame.sequence < *sequences.begin() || sequences.contains(frame.sequence)) continue;
    EXPECT_FALSE(get_workload().is_acknowledged(frame)) << "sequence=" << frame.sequence;
    ++missing_count;
  }
  // Frames with an unknown outcome, which are at most those of the partition.
  EXPECT_LE(missing_count, 7);
}

TEST_F(LastCopyTest, PinnedViewerFinishesBesideOneAbsentAndOneRestartedReplica) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  get_cluster().start_node(*replicas[1]);
  run_for(10s);
  const Reading reading = read_output();
  ASSERT_GT(reading.bundle_count, 60);
  ASSERT_FALSE(reading.error);
  EXPECT_KNOWN_ISSUE(!reading.is_finished) << "the end waits until the absent merger is lost";
}

TEST_F(LastCopyTest, IncarnationEndsIfAllMergersAreRestoredFromBeforeItsStart) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().get_publisher_host().pause();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  for (SimulatedNode* merger : replicas) {
    merger->data.disk.replicas.clear();
    get_cluster().start_node(*merger);
  }
  restart_edges();
  run_for(3s);
  EXPECT_EQ(find_entry()->state, ChannelState::ended);
  EXPECT_EQ(read_output().error.value().message, "every copy of incarnation=1 is lost");
}

}  // namespace
}  // namespace tracksplit
