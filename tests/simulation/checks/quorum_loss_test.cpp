#include "adapters/stage/synthetic_work.h"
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

  /// A new pinned viewer gets every unit so far, and catches up with the live one within two seconds.
  void expect_complete_log() {
    get_workload().add_recording_viewer();
    run_for(2s);
    const auto& viewer = get_workload().get_viewers().back();
    EXPECT_FALSE(viewer.is_finished);
    EXPECT_GE(viewer.viewer->get_cursor().value().next_bundle + 2,
              get_live_viewer().viewer->get_cursor().value().next_bundle);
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
  expect_takeovers(1);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);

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
  expect_takeovers(1);
  for (const auto& viewer : get_workload().get_viewers()) {
    if (viewer.is_pinned) continue;
    EXPECT_GT(viewer.last_bundle_time, run->get_simulation().get_time() - 100ms);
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

TEST_P(DoubleFailureTest, MergerRestartsDuringTheTakeover) {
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

TEST_F(QuorumLossTest, BroadcastEndsWhileItsFormerMajorityIsAway) {
  plan.cluster.policy.retention = 2s;
  continue_on_two_mergers();
  get_workload().end_stream();
  run_for(4s);
  EXPECT_TRUE(get_workload().is_finished());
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
  expect_takeovers(1);
  finish_run();
}

TEST_F(QuorumLossTest, BroadcastEndsIfThePublisherNeverReturns) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  get_workload().get_publisher_host().pause();
  get_network().reset_connections(get_workload().get_publisher_host());
  erase_disks({list_replicas()[0], list_replicas()[1]});
  run_for(publisher_timeout - 1s);
  for (const auto& viewer : get_workload().get_viewers()) EXPECT_FALSE(viewer.is_finished);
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
  finish_run();
}

TEST_F(QuorumLossTest, GenerationStartsOnTwoMergersAndGainsAThird) {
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
  expect_takeovers(1);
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
  expect_takeovers(2);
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
  EXPECT_EQ(get_workload().count_lost_units(), 0);
}

TEST_F(QuorumLossTest, TakeoverDoesNotWaitForLanesThatAreSlowToStart) {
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

  /// Returns whether a takeover has started 480 ms later, before an ordinary failover has used up its time.
  bool fail_leader() {
    run_for(600ms);
    SimulatedCluster::cut_power(*list_replicas().front());
    run_for(480ms);
    return !get_cluster().find_entry("news")->generations.empty();
  }
};

TEST_F(SlowFailoverTest, TakeoverStartsEarlyBesideASlowDisk) {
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

TEST_F(QuorumLossTest, GenerationStartsOnTwoMergersIfTheThirdIsIneligible) {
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

TEST_F(QuorumLossTest, ReturningPublisherContinuesOnTwoMergers) {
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

TEST_F(QuorumLossTest, OutdatedCopyGetsWhatTheLostMajorityHasReleased) {
  plan.faults.exceeds_durability_promise = true;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  SimulatedCluster::kill_node(*replicas[2]);
  run_for(500ms);
  erase_disks({replicas[0], replicas[1]});
  get_cluster().start_node(*replicas[2]);
  // The edges drop their caches meanwhile.
  run_for(10s);

  expect_complete_log();
  finish_run();
}

/// The parameter says whether the replica that lags restarts too.
class RollbackAndErasureTest : public QuorumLossTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LaggingReplica, RollbackAndErasureTest, testing::Bool());

TEST_P(RollbackAndErasureTest, TheLogContinuesOnlyAfterALossyTakeover) {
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

  EXPECT_GT(get_workload().count_lossy_takeovers(), 0);
  expect_complete_log();
  expect_live_viewer(2s);
  finish_run();
}

TEST_F(QuorumLossTest, SparesKeepTheLogOfAnErasedSurvivor) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_network().partition(replicas[2]->host, replicas[0]->host);
  run_for(400ms);
  for (SimulatedNode* follower : {replicas[1], replicas[2]}) SimulatedCluster::kill_node(*follower);
  run_for(6s);
  erase_disks({replicas[0], replicas[1]});
  get_network().heal_partitions();
  get_cluster().start_node(*replicas[2]);
  run_for(5s);
  expect_complete_log();
  finish_run();
}

TEST_F(QuorumLossTest, ALogWithoutAMajoritySurvivesTheLossOfEachHolderInTurn) {
  plan.cluster.node_counts[Role::merger] = 8;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  erase_disks({replicas[1], replicas[2]});
  run_for(5s);
  for (int round = 0; round < 3; ++round) {
    erase_disks({list_replicas().front()});
    run_for(5s);
  }
  expect_takeovers(1);
  expect_complete_log();
  finish_run();
}

TEST_F(QuorumLossTest, BroadcastContinuesIfNoMergerReachesTheSurvivor) {
  plan.cluster.node_counts[Role::merger] = 8;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
    if (merger != replicas[0]) get_network().partition(merger->host, replicas[0]->host);
  }
  erase_disks({replicas[1], replicas[2]});
  run_for(5s);
  erase_disks({replicas[0]});
  get_network().heal_partitions();
  run_for(5s);
  expect_live_viewer(2s);
  finish_run();
}

TEST_F(QuorumLossTest, RestartsBeforeAWipeAndAfterItsRepairNeedNoTakeover) {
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
  expect_takeovers(0);
  finish_run();
}

TEST_P(DoubleFailureTest, LogIsReadableWhileTheMajorityIsAway) {
  start_run();
  const std::vector<SimulatedNode*> majority = list_majority();
  for (SimulatedNode* merger : majority) merger->host.pause();
  run_for(1s);
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  run_for(5s);
  expect_complete_log();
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

TEST_F(QuorumLossTest, NothingIsCutIfNoGenerationCanBePlaced) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) replicas[index]->host.pause();
  run_for(8s);
  for (const size_t index : {0, 1}) replicas[index]->host.resume();
  run_for(5s);
  finish_run();
  expect_takeovers(0);
}

// The remaining copy lists a former member, which has deleted its replica and so never answers a recovery.
TEST_F(QuorumLossTest, BroadcastContinuesOnACopyFromBeforeAReplicaMove) {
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
  expect_live_viewer(2s);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
