#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/control_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/payload_copy_override.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class SurvivingCopyTest : public ScriptedRunTest {
 protected:
  struct Reading {
    size_t bundle_count = 0;
    /// Of the frames that are shown.
    std::vector<uint64_t> sequences;
    std::optional<uint64_t> first_caption_sequence;
    bool is_finished = false;
    bool has_loss = false;
    std::optional<Error> error;
  };

  SurvivingCopyTest() { apply_payload_copy_override(plan); }

  /// Returns what a pinned viewer gets within two seconds.
  Reading read_output() {
    Reading reading;
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .cursor = Cursor{first_incarnation, 0},
                         .pin_incarnation = true},
                        {.on_bundle =
                             [&](const Bundle& bundle) {
                               ++reading.bundle_count;
                               if (!reading.first_caption_sequence && !bundle.audio.captions.empty())
                                 reading.first_caption_sequence = bundle.audio.captions.front().unit.sequence;
                               if (!bundle.video.frames.empty())
                                 reading.sequences.push_back(bundle.video.frames.back().unit.sequence);
                             },
                         .on_finished =
                             [&](const std::optional<Error>& error) {
                               reading.is_finished = true;
                               reading.error = error;
                             },
                         .on_loss = [&](const UnitsLost&) { reading.has_loss = true; }});
    run_for(2s);
    return reading;
  }

  /// A pinned viewer gets each frame that the live viewer has passed once, and no error.
  void expect_complete_log() {
    const uint64_t last_sequence = get_live_viewer().history.tracks.at(video_track).units.rbegin()->sequence;
    const Reading reading = read_output();
    EXPECT_EQ(reading.error.value_or(Error{}).message, "");
    ASSERT_GT(reading.sequences.size(), last_sequence);
    for (size_t index = 0; index < reading.sequences.size(); ++index)
      ASSERT_EQ(reading.sequences[index], index);
  }

  static void set_sync_latency(SimulatedNode& merger, Duration latency) {
    auto& options = merger.process->log_store->get_options();
    options.min_sync_latency = options.max_sync_latency = latency;
  }

  /// Empties the caches of the edges.
  void restart_edges() {
    for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
      SimulatedCluster::kill_node(*edge);
      get_cluster().start_node(*edge);
    }
    run_for(1s);
  }

  const ChannelEntry* find_entry() { return get_cluster().find_entry(first_incarnation); }
  size_t count_live_bundles() { return get_workload().get_viewers().front().bundle_count; }

  /// The voters other than `survivor`.
  std::vector<SimulatedNode*> list_spares(SimulatedNode& survivor) {
    std::vector<SimulatedNode*> spares = list_replicas();
    std::erase(spares, &survivor);
    return spares;
  }

  /// The mergers of the latest incarnation, with a follower that stores the log last.
  std::vector<SimulatedNode*> list_replicas_with_holder_last() {
    std::vector<SimulatedNode*> replicas = list_replicas();
    std::swap(replicas[plan.cluster.policy.payload_copy_count - 1], replicas.back());
    return replicas;
  }

  /// Erases the followers, and returns the leader once spares have copied its log.
  SimulatedNode& lose_majority() {
    plan.cluster.node_counts[Role::merger] = 8;
    start_run();
    const std::vector<SimulatedNode*> replicas = list_replicas();
    erase_disks({replicas[1], replicas[2]});
    run_for(5s);
    expect_takeovers(1);
    return *replicas[0];
  }
};

TEST_F(SurvivingCopyTest, EndedShowIsServedWhileOnlyOneMergerRuns) {
  plan.cluster.node_counts[Role::merger] = 3;
  plan.cluster.policy.retention = 10s;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas_with_holder_last();
  get_workload().end_stream();
  run_for(2s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(20s);
  restart_edges();
  const Reading reading = read_output();
  for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  run_for(1s);
  // The show has outlasted its retention.
  ASSERT_EQ(read_output().bundle_count, count_live_bundles());
  run_for(9s);
  ASSERT_EQ(find_entry(), nullptr);
  EXPECT_EQ(reading.bundle_count, count_live_bundles());
  EXPECT_TRUE(reading.is_finished && !reading.error);
}

TEST_F(SurvivingCopyTest, EndedShowDoesNotExpireWhileAllOfItsMergersAreDown) {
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

TEST_F(SurvivingCopyTest, HistoryIsReadableAfterThreePausedMergersReturn) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  // A replay would restore a shorter history.
  run_for(2 * min_replay_duration);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) merger->host.pause();
  run_for(5s);
  expect_takeovers(1);
  for (SimulatedNode* merger : replicas) merger->host.resume();
  run_for(10s);
  expect_live_viewer(2s);
  restart_edges();
  const Reading reading = read_output();
  ASSERT_FALSE(reading.sequences.empty());
  EXPECT_FALSE(reading.has_loss);
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, QuickRestartOfAllMergersCutsNoLogIfItsHoldersReturnLast) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const std::vector<SimulatedNode*> mergers = get_cluster().list_nodes(Role::merger);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  // The coordinator marks no merger as down in this time.
  run_for(400ms);
  for (SimulatedNode* merger : mergers) {
    if (std::ranges::count(replicas, merger) == 0) get_cluster().start_node(*merger);
  }
  run_for(200ms);
  for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  run_for(3s);
  EXPECT_EQ(get_workload().count_takeovers(), 0);
  expect_live_viewer(2s);
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, HistoryOfTwoLostLogsIsReadableAfterTheirMergersRestart) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  for (size_t takeover_count = 1; takeover_count <= 2; ++takeover_count) {
    run_for(2 * min_replay_duration);
    const std::vector<SimulatedNode*> replicas = list_replicas();
    for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
    run_for(3s);
    expect_takeovers(takeover_count);
    for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  }
  run_for(3s);
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
    SimulatedCluster::kill_node(*merger);
    get_cluster().start_node(*merger);
    run_for(1s);
  }
  restart_edges();
  expect_complete_log();
  EXPECT_FALSE(read_output().has_loss);
  finish_run();
}

TEST_F(SurvivingCopyTest, HistoryIsReadableIfACutWithASurvivorLiesBetweenTwoLostLogs) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  size_t takeover_count = 0;
  for (const size_t paused_count : {3, 2, 3}) {
    run_for(2 * min_replay_duration);
    std::vector<SimulatedNode*> replicas = list_replicas_with_holder_last();
    replicas.resize(paused_count);
    for (SimulatedNode* merger : replicas) merger->host.pause();
    run_for(4s);
    expect_takeovers(++takeover_count);
    for (SimulatedNode* merger : replicas) merger->host.resume();
  }
  run_for(3s);
  restart_edges();
  expect_complete_log();
  finish_run();
}

TEST_F(SurvivingCopyTest, ReaderGetsItsReferencesAtACutWithinAnArchive) {
  plan.cluster.node_counts[Role::merger] = 6;
  plan.workloads.front().source.keyframe_interval = 9s;
  start_run();
  run_for(3s);
  const std::vector<SimulatedNode*> first_replicas = list_replicas();
  erase_disks({first_replicas[1], first_replicas[2]});
  run_for(3 * min_replay_duration);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) merger->host.pause();
  run_for(4s);
  expect_takeovers(2);
  for (SimulatedNode* merger : replicas) merger->host.resume();
  run_for(3s);
  restart_edges();
  expect_complete_log();
  finish_run();
}

TEST_F(SurvivingCopyTest, ArchiveIsServedByIdleMergersWhoseDisksWereSlowAtTheTakeover) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  // The WorkBudget limits only the reads that are far behind the end of the log.
  run_for(25s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) set_sync_latency(*merger, 6s);
  run_for(200ms);
  for (SimulatedNode* merger : replicas) merger->host.pause();
  run_for(3s);
  expect_takeovers(1);
  for (SimulatedNode* merger : replicas) {
    merger->host.resume();
    set_sync_latency(*merger, 1ms);
  }
  run_for(8s);
  restart_edges();
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, ReaderOfAnArchiveWithoutCaptionsIsToldOfTheirLoss) {
  plan.cluster.node_counts[Role::merger] = 6;
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {
      make_synthetic_pipeline({fast, fast, make_synthetic_stage_config({.delay = 9s}), fast})};
  start_run();
  run_for(4s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) merger->host.pause();
  run_for(3s);
  expect_takeovers(1);
  for (SimulatedNode* merger : replicas) merger->host.resume();
  run_for(20s);
  restart_edges();
  expect_complete_log();
  const Reading reading = read_output();
  ASSERT_GT(reading.first_caption_sequence, 0U);
  EXPECT_TRUE(reading.has_loss);
}

TEST_F(SurvivingCopyTest, ReaderIsToldOfTheLossWhileTheFormerHoldersAreAway) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  run_for(2 * min_replay_duration);
  for (SimulatedNode* merger : list_replicas()) merger->host.pause();
  run_for(700ms);
  const Reading reading = read_output();
  ASSERT_FALSE(reading.sequences.empty());
  EXPECT_GT(reading.sequences.front(), 0);
  EXPECT_TRUE(reading.has_loss);
}

TEST_F(SurvivingCopyTest, ViewersGetTheirReferencesIfTheJoinPointBeforeACutHasExpired) {
  plan.cluster.node_counts[Role::merger] = 5;
  plan.cluster.policy.retention = 2s;
  plan.workloads.front().source.keyframe_interval = 9s;
  start_run();
  run_for(3s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  erase_disks({replicas[1], replicas[2]});
  restart_edges();
  expect_live_viewer(1s);
  EXPECT_EQ(get_workload().count_lossy_takeovers(), 1);
  finish_run();
}

TEST_F(SurvivingCopyTest, SparesCopyAnEndedShowWithoutAQuorum) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas_with_holder_last();
  get_workload().end_stream();
  run_for(2s);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(8s);
  SimulatedCluster::kill_node(*replicas[2]);
  restart_edges();
  run_for(1s);
  expect_complete_log();
}

/// The parameter is the index of the replica that remains; 0 is the leader.
class LiveSurvivingCopyTest : public SurvivingCopyTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(RemainingReplica, LiveSurvivingCopyTest, testing::Values(0, 1));

TEST_P(LiveSurvivingCopyTest, MajorityReturnsWithoutACoordinatorIfThereIsNoSpare) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  restart_edges();
  const size_t live_bundle_count = count_live_bundles();
  const Reading reading = read_output();
  EXPECT_FALSE(reading.is_finished);

  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.pause();
  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  run_for(10s);
  expect_live_viewer(20s);
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) coordinator->host.resume();
  run_for(5s);
  finish_run();
  EXPECT_GE(reading.bundle_count, live_bundle_count - 2);
}

TEST_P(LiveSurvivingCopyTest, FormerMajorityIsErasedWhileASpareIsPaused) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  SimulatedNode& remaining = *majority[GetParam()];
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(6s);
  SimulatedNode& spare = *list_spares(remaining).back();
  spare.host.pause();
  erase_disks(majority);
  run_for(2 * load_report_interval);
  spare.host.resume();
  run_for(2s);
  expect_takeovers(1);
  expect_complete_log();
  finish_run();
}

TEST_P(LiveSurvivingCopyTest, NewCoordinatorLosesNothingWhileTheVotersPauseInTurn) {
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

  const std::vector<SimulatedNode*> spares = list_spares(remaining);
  for (SimulatedNode* spare : spares) spare->host.pause();
  awaited_merger = &remaining;
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator)) {
    SimulatedCluster::kill_node(*coordinator);
    get_cluster().start_node(*coordinator);
  }
  ASSERT_TRUE(run->get_simulation().run_until([&] { return awaited_merger == nullptr; }, 10s));
  for (SimulatedNode* spare : spares) spare->host.resume();
  run_for(2 * load_report_interval);
  remaining.host.resume();
  run_for(1s);
  expect_complete_log();
  finish_run();
}

TEST_P(LiveSurvivingCopyTest, BroadcastContinuesIfTheSurvivorPausesDuringTheTakeover) {
  plan.cluster.node_counts[Role::merger] = 6;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  SimulatedNode& remaining = *majority[GetParam()];
  std::erase(majority, &remaining);
  for (SimulatedNode* merger : majority) SimulatedCluster::cut_power(*merger);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return !find_entry()->generations.empty(); }, 3s));
  remaining.host.pause();
  run_for(1200ms);
  remaining.host.resume();
  run_for(2s);
  expect_live_viewer(2s);
  finish_run();
}

TEST_P(LiveSurvivingCopyTest, TwoOutagesWithoutASpareLoseNothing) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  std::vector<SimulatedNode*> majority = list_replicas();
  majority.erase(majority.begin() + GetParam());
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  restart_edges();

  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  run_for(8s);
  for (SimulatedNode* merger : majority) SimulatedCluster::kill_node(*merger);
  run_for(4s);
  for (SimulatedNode* merger : majority) get_cluster().start_node(*merger);
  run_for(8s);
  expect_complete_log();
  finish_run();
}

TEST_F(SurvivingCopyTest, MajorityThatOnlyTheCoordinatorAndOneReplicaCannotReachStaysOnAir) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  std::vector<SimulatedNode*> outside = get_cluster().list_nodes(Role::coordinator);
  outside.push_back(replicas[2]);
  for (const SimulatedNode* node : outside) {
    for (const size_t index : {0, 1}) get_network().partition(node->host, replicas[index]->host);
  }
  run_for(8s);
  expect_takeovers(0);
  expect_live_viewer(500ms);
  get_network().heal_partitions();
  run_for(3s);
  finish_run();
}

TEST_F(SurvivingCopyTest, SpareServesAfterTheLastReplicaAndAnotherSpareFailTogether) {
  SimulatedNode& last_replica = lose_majority();
  const std::vector<SimulatedNode*> replicas = list_replicas_with_holder_last();
  ASSERT_EQ(replicas.front(), &last_replica);
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  restart_edges();
  run_for(2s);
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, ReplayCompletesTwoTruncatedCopies) {
  SimulatedNode& last_replica = lose_majority();
  const std::vector<SimulatedNode*> spares = list_spares(last_replica);
  for (SimulatedNode* spare : spares) {
    SimulatedCluster::kill_node(*spare);
    std::deque<LogEntry>& entries = spare->data.disk.replicas.at(first_incarnation).entries;
    entries.resize(entries.size() * 3 / 4);
  }
  erase_disks({&last_replica});
  for (SimulatedNode* spare : spares) get_cluster().start_node(*spare);
  restart_edges();
  run_for(4s);
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, ReplayReplacesADamagedEntryOfTheOnlyCopy) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  SimulatedCluster::kill_node(*replicas[0]);
  erase_disks({replicas[1], replicas[2]});
  SimulatedDisk::Replica& replica = replicas[0]->data.disk.replicas.at(first_incarnation);
  replica.damaged_indexes.insert(LogIndex{replica.entries.size() - 20});
  get_cluster().start_node(*replicas[0]);
  run_for(8s);
  restart_edges();
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, DamagedEntryDoesNotWaitForUnreachableHolders) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* node : replicas) SimulatedCluster::kill_node(*node);
  SimulatedDisk::Replica& replica = replicas[0]->data.disk.replicas.at(first_incarnation);
  replica.damaged_indexes.insert(LogIndex{replica.entries.size() - 20});
  get_cluster().start_node(*replicas[0]);
  run_for(8s);
  restart_edges();
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, ReplayCompletesTheBestCopy) {
  plan.faults.exceeds_durability_promise = true;
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
  run_for(300ms);
  erase_disks({replicas[0], replicas[1]});
  run_for(5s);
  restart_edges();
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, LiveViewerGetsTheUnitsThatOnlyTheAbsentMajorityHolds) {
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
  EXPECT_EQ(sequences.size(), *sequences.rbegin() + 1 - *sequences.begin());
  expect_complete_log();
}

TEST_F(SurvivingCopyTest, PinnedViewerFinishesBesideOneAbsentAndOneRestartedReplica) {
  plan.cluster.node_counts[Role::merger] = 5;
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  get_cluster().start_node(*replicas[1]);
  run_for(10s);
  expect_complete_log();
  finish_run();
}

TEST_F(SurvivingCopyTest, ViewerGetsEveryUnitOrAnErrorIfAllMergersAreRestoredFromBeforeTheStart) {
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
  // The ingest may replay the whole broadcast.
  if (find_entry()->state != ChannelState::ended) return expect_complete_log();
  EXPECT_EQ(read_output().error.value_or(Error{}).code, ErrorCode::cursor_expired);
}

}  // namespace
}  // namespace tracksplit
