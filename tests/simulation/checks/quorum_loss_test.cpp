#include "adapters/directory/orphans.h"
#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/stream_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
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

  /// Returns the number of bundles that a pinned viewer gets within two seconds.
  size_t count_bundles(const Cursor& cursor) {
    size_t bundle_count = 0;
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .cursor = cursor,
                         .pin_incarnation = true},
                        {.on_bundle = [&](const Bundle&) { ++bundle_count; }});
    run_for(2s);
    return bundle_count;
  }

  /// Pauses two of four mergers, and returns them once the broadcast has continued on the others.
  std::vector<SimulatedNode*> continue_on_two_mergers() {
    plan.cluster.node_counts[Role::merger] = 4;
    start_run();
    std::vector<SimulatedNode*> majority = list_replicas();
    majority.pop_back();
    for (SimulatedNode* merger : majority) merger->host.pause();
    run_for(8s);
    return majority;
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
  // A leader logs input until the successor starts, so the salvage has at most the frames of that gap.
  EXPECT_LT(get_live_viewer().salvage_bundle_count, 45);

  // The tail outlasts the retention, because it has not been output.
  run_for(plan.cluster.policy.retention + 10s);
  for (SimulatedNode* merger : majority) merger->host.resume();
  finish_run();
  EXPECT_EQ(run->get_statistics().at("expired_viewers"), 0);
}

TEST_P(DoubleFailureTest, BothSourcesContinueIfTheIngestsLoseTheirFramesToo) {
  start_run();
  for (SimulatedNode* merger : list_majority()) merger->host.pause();
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
    SimulatedCluster::kill_node(*ingest);
    get_cluster().start_node(*ingest);
  }
  run_for(3s);
  expect_live_viewer(1500ms);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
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
    EXPECT_EQ(viewer.history.incarnation, get_workload().get_current_incarnation());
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

TEST_P(DoubleFailureTest, MergerRestartsJustBeforeTheIngestAsksForASuccessor) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(730ms);
  get_cluster().start_node(*majority[0]);
  run_for(3s);
  expect_live_viewer(1500ms);
  get_cluster().start_node(*majority[1]);
  finish_run();
}

TEST_F(QuorumLossTest, PredecessorThatOutlastsTheBroadcastIsNoLongerInterrupted) {
  plan.cluster.policy.retention = 2s;
  continue_on_two_mergers();
  const Directory& directory = *get_cluster().list_nodes(Role::edge).front()->process->directory;
  ASSERT_TRUE(directory.find_channel(ChannelId{1})->is_interrupted);
  get_workload().end_stream();
  run_for(4s);
  EXPECT_FALSE(directory.find_channel(ChannelId{1})->is_interrupted);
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
  const std::vector<SimulatedNode*> replicas = continue_on_two_mergers();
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

TEST_F(QuorumLossTest, OneOfTwoVotersFinishesTheOutputWithANewMember) {
  const std::vector<SimulatedNode*> paused = continue_on_two_mergers();
  erase_disks({list_replicas().front()});
  run_for(4s);
  expect_live_viewer(1500ms);
  for (SimulatedNode* merger : paused) merger->host.resume();
  finish_run();
}

TEST_F(QuorumLossTest, VoterFailsWhileTheThirdReplicaIsALearner) {
  const std::vector<SimulatedNode*> paused = continue_on_two_mergers();
  SimulatedNode* voter = list_replicas().front();
  for (SimulatedNode* merger : paused) merger->host.resume();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return list_replicas().size() == 3; }, 5s));
  voter->host.pause();
  run_for(3s);
  expect_live_viewer(1500ms);
  EXPECT_EQ(get_workload().get_incarnation_count(), 3);
  voter->host.resume();
  finish_run();
}

TEST_F(QuorumLossTest, OneOfTwoVotersOutlivesTheOtherAndTheLearner) {
  plan.faults.exceeds_durability_promise = true;
  const std::vector<SimulatedNode*> paused = continue_on_two_mergers();
  for (SimulatedNode* merger : paused) merger->host.resume();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return list_replicas().size() == 3; }, 5s));
  erase_disks({list_replicas().front(), list_replicas().back()});
  run_for(3s);
  finish_run();
  EXPECT_EQ(count_bundles({ChannelId{4}, first_salvage_bundle}), 0);
}

TEST_F(QuorumLossTest, SuccessorDoesNotWaitForLanesThatAreSlowToStart) {
  StageConfig video = make_synthetic_stage_config({.delay = 400ms, .startup = 1500ms});
  video.min_lane_count = 7;
  const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({video, audio, audio, audio})};
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(5s);
  expect_live_viewer(1700ms);
}

class SlowFailoverTest : public QuorumLossTest {
 protected:
  static void set_sync_latency(SimulatedNode& merger, Duration latency) {
    auto& options = merger.process->log_store->get_options();
    options.min_sync_latency = options.max_sync_latency = latency;
  }

  /// Returns whether a successor exists 480 ms later, before an ordinary failover has used up its time.
  bool fail_leader() {
    run_for(600ms);
    const Directory& directory = *get_cluster().list_nodes(Role::ingest).back()->process->directory;
    const ChannelId incarnation = directory.find_channel_by_name("news")->id;
    SimulatedCluster::cut_power(*list_replicas().front());
    run_for(480ms);
    return directory.find_channel_by_name("news")->id != incarnation;
  }
};

TEST_F(SlowFailoverTest, SuccessorStartsEarlyBesideASlowDisk) {
  start_run();
  set_sync_latency(*list_replicas().back(), 250ms);
  EXPECT_TRUE(fail_leader());
}

TEST_F(SlowFailoverTest, FailoverGetsItsTimeBesideAModeratelySlowDisk) {
  start_run();
  set_sync_latency(*list_replicas().back(), 150ms);
  EXPECT_FALSE(fail_leader());
}

TEST_F(SlowFailoverTest, FailoverGetsItsTimeIfAllDisksAreSlow) {
  // Only a merger with replicas measures its disk.
  for (int index = 0; index < 5; ++index) {
    plan.workloads.push_back(plan.workloads.front());
    plan.workloads.back().request.name = fmt::format("other{}", index);
  }
  start_run();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) set_sync_latency(*merger, 250ms);
  EXPECT_FALSE(fail_leader());
}

TEST_F(QuorumLossTest, SuccessorStartsOnTwoMergersIfTheThirdIsIneligible) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  std::vector<SimulatedNode*> spares = get_cluster().list_nodes(Role::merger);
  std::erase_if(spares, [&](SimulatedNode* merger) { return std::ranges::count(replicas, merger) != 0; });
  spares.front()->process->log_store->get_options().is_congested = true;
  run_for(3s);
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(3s);
  expect_live_viewer(1500ms);
  EXPECT_EQ(list_replicas().size(), 2);
  for (const size_t index : {0, 1}) replicas[index]->host.resume();
  finish_run();
}

TEST_F(QuorumLossTest, SuccessorOfAnEndedIncarnationStartsOnTwoMergers) {
  plan.faults.exceeds_durability_promise = true;
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().get_publisher_host().pause();
  get_network().reset_connections(get_workload().get_publisher_host());
  erase_disks({replicas[0], replicas[1]});
  run_for(1s);
  SimulatedCluster::kill_node(*replicas[0]);
  get_workload().get_publisher_host().resume();
  run_for(3s);
  expect_live_viewer(1500ms);
  finish_run();
}

TEST_F(QuorumLossTest, LastCopyNeverDecidesWhatTheLostMajorityHasReleased) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  SimulatedCluster::kill_node(*replicas[2]);
  run_for(500ms);
  erase_disks({replicas[0], replicas[1]});
  const auto& stored_replicas = replicas[2]->data.disk.replicas;
  const EntryId last_entry = stored_replicas.at(ChannelId{1}).get_last_entry();
  get_cluster().start_node(*replicas[2]);
  // The edges drop their caches meanwhile.
  run_for(10s);

  const uint64_t released_count = get_workload().get_viewers().front().bundle_count;
  const size_t committed_count = count_bundles({ChannelId{1}, 0});
  EXPECT_GT(committed_count, 60);
  EXPECT_LT(committed_count, released_count - 10);
  EXPECT_GT(count_bundles({ChannelId{1}, first_salvage_bundle}), 0);
  EXPECT_EQ(stored_replicas.at(ChannelId{1}).get_last_entry(), last_entry);
  finish_run();
}

/// The parameter says whether the replica that lags restarts too.
class RollbackAndErasureTest : public QuorumLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LaggingReplica, RollbackAndErasureTest, testing::Bool());

TEST_P(RollbackAndErasureTest, TheLogDoesNotContinue) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const SimulatedNode* merger : {replicas[0], replicas[1]})
    get_network().partition(replicas[2]->host, merger->host);
  auto& stored_replicas = replicas[0]->data.disk.replicas;
  const auto old_replicas = stored_replicas;
  run_for(600ms);
  if (GetParam()) SimulatedCluster::kill_node(*replicas[2]);
  SimulatedCluster::kill_node(*replicas[0]);
  stored_replicas = old_replicas;
  erase_disks({replicas[1]});
  get_network().heal_partitions();
  get_cluster().start_node(*replicas[0]);
  if (GetParam()) get_cluster().start_node(*replicas[2]);
  run_for(10s);

  EXPECT_EQ(stored_replicas.at(ChannelId{1}).get_last_entry().term,
            old_replicas.at(ChannelId{1}).get_last_entry().term);
  EXPECT_GT(count_bundles({ChannelId{1}, first_salvage_bundle}), 0);
  expect_live_viewer(2s);
  finish_run();
}

TEST_F(QuorumLossTest, AContinuationThatWaitsDoesNotBlockANewSessionAtItsIngest) {
  start_run();
  const ChannelRequest request{.name = "sport", .rates = {.video = {40ms, 100}}};
  std::vector<std::unique_ptr<Connection>> connections;
  std::vector<uint64_t> accepted_sessions;
  for (const PublishRequest& message : {PublishRequest{.channel = request, .session = {.id = 1}},
                                        PublishRequest{.channel = request,
                                        .session = {.id = 2, .timestamp_offset = 5s},
                                        .lost_incarnation = ChannelId{1}}}) {
    Connection& connection = *connections.emplace_back(get_workload().get_viewer_host().connect(
        get_cluster().list_nodes(Role::ingest).front()->get_client_address()));
    connection.set_handlers({.on_frame =
                                 [&accepted_sessions, id = message.session.id](const Frame& frame) {
                                   if (frame.type == PublishAccepted::type) accepted_sessions.push_back(id);
                                 },
                             .on_close = [](const std::string&) {}});
    connection.send(message);
    run_for(1ms);
  }
  run_for(1s);
  EXPECT_EQ(accepted_sessions, std::vector<uint64_t>{1});
  connections.front().reset();
  run_for(1s);
  EXPECT_EQ(accepted_sessions, (std::vector<uint64_t>{1, 2}));
}

TEST_F(QuorumLossTest, ASpareMergerCopiesALogWithoutAQuorum) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_network().partition(replicas[2]->host, replicas[0]->host);
  run_for(400ms);
  for (SimulatedNode* follower : {replicas[1], replicas[2]}) SimulatedCluster::kill_node(*follower);
  run_for(6s);
  const auto get_last_entry = [](const SimulatedNode& merger) {
    const auto found = merger.data.disk.replicas.find(ChannelId{1});
    return found == merger.data.disk.replicas.end() ? EntryId{} : found->second.get_last_entry();
  };
  const EntryId last_entry = get_last_entry(*replicas[0]);
  ASSERT_LT(get_last_entry(*replicas[2]), last_entry);
  erase_disks({replicas[0], replicas[1]});
  EXPECT_GT(std::ranges::count(get_cluster().get_nodes(), last_entry, get_last_entry), 0);
  get_network().heal_partitions();
  get_cluster().start_node(*replicas[2]);
  run_for(5s);
  const Directory& directory = *get_cluster().list_nodes(Role::edge).front()->process->directory;
  const ChannelEntry& entry = *directory.find_channel(ChannelId{1});
  EXPECT_TRUE(entry.has_lost_majority);
  ASSERT_NE(entry.last_copy, NodeId::none);
  EXPECT_EQ(get_last_entry(*get_cluster().find_node(entry.last_copy)), last_entry);
  EXPECT_GT(count_bundles({ChannelId{1}, first_salvage_bundle}), 0);
  finish_run();
}

TEST_F(QuorumLossTest, ALogWithoutAMajoritySurvivesTheLossOfEachHolderInTurn) {
  plan.cluster.node_counts[Role::merger] = 8;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  erase_disks({replicas[1], replicas[2]});
  run_for(5s);
  const Directory& directory = *get_cluster().list_nodes(Role::edge).front()->process->directory;
  ASSERT_TRUE(directory.find_channel(ChannelId{1})->has_lost_majority);
  const EntryId last_entry = replicas[0]->data.disk.replicas.at(ChannelId{1}).get_last_entry();
  for (int round = 0; round < 3; ++round) {
    erase_disks({get_cluster().find_node(directory.find_channel(ChannelId{1})->last_copy)});
    run_for(5s);
    const SimulatedNode* holder = get_cluster().find_node(directory.find_channel(ChannelId{1})->last_copy);
    ASSERT_NE(holder, nullptr) << "round=" << round;
    ASSERT_EQ(holder->data.disk.replicas.at(ChannelId{1}).get_last_entry(), last_entry) << "round=" << round;
  }
  EXPECT_GT(count_bundles({ChannelId{1}, first_salvage_bundle}), 0);
  finish_run();
}

TEST_F(QuorumLossTest, AHolderThatNeverReceivedTheLogIsNoLastCopy) {
  plan.cluster.node_counts[Role::merger] = 8;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
    if (merger != replicas[0]) get_network().partition(merger->host, replicas[0]->host);
  }
  erase_disks({replicas[1], replicas[2]});
  run_for(5s);
  const Directory& directory = *get_cluster().list_nodes(Role::edge).front()->process->directory;
  const auto list_holders = [&] {
    return list_remaining_holders(*directory.find_channel(ChannelId{1}), directory.get_nodes());
  };
  ASSERT_EQ(list_holders().size(), replication_factor);
  erase_disks({replicas[0]});
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_TRUE(list_holders().empty());
  EXPECT_EQ(directory.find_channel(ChannelId{1})->last_copy, NodeId::none);
  EXPECT_EQ(directory.find_channel(ChannelId{1})->state, ChannelState::ended);
}

TEST_F(QuorumLossTest, RestartsBeforeAWipeAndAfterItsRepairExcuseNoSalvage) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const auto restart_merger = [&](SimulatedNode& merger) {
    SimulatedCluster::kill_node(merger);
    get_cluster().start_node(merger);
    run_for(4s);
  };
  restart_merger(*replicas[0]);
  restart_merger(*replicas[2]);
  erase_disks({replicas[1]});
  run_for(4s);
  restart_merger(*replicas[0]);
  EXPECT_FALSE(get_cluster().has_restart_beside_wipe(ChannelId{1}));
  EXPECT_EQ(get_workload().get_incarnation_count(), 1);
  finish_run();
}

TEST_P(DoubleFailureTest, RemainingCopyIsReadableWhileTheMajorityIsAway) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) merger->host.pause();
  run_for(1s);
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(5s);
  const auto& first_viewer = get_workload().get_viewers().front();
  EXPECT_GE(count_bundles({ChannelId{1}, 0}), first_viewer.bundle_count - 2);
  EXPECT_GT(count_bundles({ChannelId{1}, first_salvage_bundle}), first_viewer.bundle_count);
  EXPECT_FALSE(first_viewer.is_finished);
  for (SimulatedNode* merger : majority) merger->host.resume();
  finish_run();
}

TEST_F(QuorumLossTest, DelayedRequestOfAStoppedEncoderTakesNothingOver) {
  start_run();
  bool has_request = false;
  get_network().add_frame_observer([&](const auto&, const auto&, const Frame& frame) {
    has_request |= frame.type == PublishRequest::type;
  });
  {
    const Publisher publisher(get_workload().get_publisher_host(),
                              {.addresses = get_cluster().list_client_addresses(Role::ingest),
                               .channel = plan.workloads.front().request},
                              {});
    ASSERT_TRUE(run->get_simulation().run_until([&] { return has_request; }, 1s));
    run_for(20ms);
  }
  run_for(1s);
  expect_live_viewer(100ms);
  finish_run();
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
