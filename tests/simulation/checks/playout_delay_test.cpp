// Every run checks the minimum delay of each unit at each viewer (`early_release`).

#include "adapters/stage/synthetic_work.h"
#include "known_issues/expected_failure.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The parameter is the playout delay in seconds.
class PlayoutDelayTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  PlayoutDelayTest() {
    plan.cluster.node_counts[Role::merger] = 7;
    plan.cluster.node_counts[Role::edge] = 1;
    plan.workloads.front().request.playout_delay = delay;
    plan.workloads.front().request.languages = {"es"};
  }

  /// Returns once the live viewer receives bundles.
  void start_broadcast() {
    start_run();
    run_for(delay);
  }
  void restart_node(SimulatedNode& node) {
    SimulatedCluster::kill_node(node);
    get_cluster().start_node(node);
  }
  /// The viewers resume on a new subscription.
  void restart_edge() { restart_node(*get_cluster().list_nodes(Role::edge).front()); }

  /// Pauses the leader and one follower for 3 s.
  void interrupt_quorum(const std::function<void()>& on_pause = {}) {
    std::vector<SimulatedNode*> majority = list_replicas();
    majority.resize(2);
    for (SimulatedNode* merger : majority) merger->host.pause();
    if (on_pause) on_pause();
    run_for(3s);
    for (SimulatedNode* merger : majority) merger->host.resume();
  }

  void expect_complete_timeline(size_t takeover_count) {
    finish_run();
    expect_takeovers(takeover_count);
    EXPECT_EQ(get_workload().count_lost_units(), 0);
  }

  const Duration delay = GetParam() * 1s;
};
INSTANTIATE_TEST_SUITE_P(Seconds, PlayoutDelayTest, testing::Values(8, 20));

TEST_P(PlayoutDelayTest, NewSessionAfterAPauseKeepsTheDelay) {
  start_broadcast();
  get_workload().get_generator().pause_capture(1h);
  run_for(12s);
  get_workload().restart_publisher();
  run_for(delay + 8s);
  expect_live_viewer(12500ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, RestartedMergersCountLaggingVideoAcrossCheckpointsWithoutNewUnits) {
  plan.workloads.front().source.send_lag.video = 300ms;
  // The stages release bundles for two more checkpoints while no unit arrives.
  const StageConfig slow = make_synthetic_stage_config({.delay = 2400ms});
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({slow, fast, fast, fast})};
  start_broadcast();
  get_network().isolate_host(get_workload().get_publisher_host());
  run_for(2600ms);
  get_network().heal_partitions();
  run_for(2s);
  for (SimulatedNode* merger : list_replicas()) restart_node(*merger);
  restart_edge();
  finish_run();
}

TEST_P(PlayoutDelayTest, PauseWithContinuousTimestampsKeepsTheDelay) {
  start_broadcast();
  get_workload().get_generator().pause_capture(4s);
  run_for(delay + 12s);
  expect_live_viewer(4200ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, DelayHidesAStalledPublisher) {
  start_broadcast();
  get_workload().get_publisher_host().pause();
  run_for(3s);
  get_workload().get_publisher_host().resume();
  run_for(delay + 8s);
  expect_live_viewer(200ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, DelayHidesALeaderFailover) {
  start_broadcast();
  SimulatedCluster::cut_power(*list_replicas().front());
  run_for(delay + 4s);
  expect_live_viewer(200ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, DelayHidesALostQuorum) {
  start_broadcast();
  interrupt_quorum();
  run_for(delay + 4s);
  expect_live_viewer(200ms);
  expect_complete_timeline(1);
}

TEST_P(PlayoutDelayTest, BroadcastWithoutVideoHasTheDelay) {
  plan.workloads.front().source.sends_video = false;
  start_broadcast();
  run_for(4s);
  expect_live_viewer(500ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, TimestampStepMovesNoEarlierBundle) {
  start_broadcast();
  get_workload().get_generator().step_timestamps(7s);
  run_for(500ms);
  restart_edge();
  run_for(delay + 2s);
  expect_live_viewer(1s);
  finish_run();
}

TEST_P(PlayoutDelayTest, RestartedMergersKeepTheDelayAcrossATimestampStep) {
  start_broadcast();
  get_workload().get_generator().step_timestamps(7s);
  run_for(2s);
  for (SimulatedNode* merger : list_replicas()) restart_node(*merger);
  restart_edge();
  run_for(delay + 4s);
  expect_live_viewer(2s);
  finish_run();
}

TEST_P(PlayoutDelayTest, RestartedMergersHoldTheEndOfABroadcast) {
  start_broadcast();
  get_workload().end_stream();
  run_for(500ms);
  for (SimulatedNode* merger : list_replicas()) restart_node(*merger);
  restart_edge();
  finish_run();
  EXPECT_LT(get_live_viewer().longest_gap / 1ms, 2000);
}

TEST_P(PlayoutDelayTest, MergersThatHaveAllRestartedReleaseTheEndInTime) {
  start_broadcast();
  get_workload().end_stream();
  run_for(3s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  restart_edge();
  finish_run();
  EXPECT_LT(get_live_viewer().longest_gap / 1ms, 2000);
}

TEST_P(PlayoutDelayTest, RestartedMergersLearnTheArrivalsFromASurvivor) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(3s);
  for (SimulatedNode* follower : std::span(replicas).subspan(1)) {
    restart_node(*follower);
    run_for(500ms);
  }
  SimulatedCluster::kill_node(*replicas.front());
  restart_edge();
  finish_run();
  EXPECT_LT(get_live_viewer().longest_gap / 1ms, 1000);
}

TEST_P(PlayoutDelayTest, SpareLearnsTheArrivalsFromTheSurvivor) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_workload().end_stream();
  run_for(2s);
  erase_disks({replicas[1], replicas[2]});
  run_for(3s);
  erase_disks({replicas[0]});
  restart_edge();
  finish_run();
  EXPECT_LT(get_live_viewer().longest_gap / 1ms, 1500);
}

TEST_P(PlayoutDelayTest, RestartedLeaderWithALongerLogLearnsTheEarlierArrivals) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  // The last units reach only the other two replicas.
  get_network().isolate_host(replicas.back()->host);
  run_for(100ms);
  get_workload().end_stream();
  run_for(300ms);
  for (SimulatedNode* merger : std::span(replicas).first(2)) SimulatedCluster::cut_power(*merger);
  get_network().heal_partitions();
  run_for(3s);
  for (SimulatedNode* merger : std::span(replicas).first(2)) get_cluster().start_node(*merger);
  run_for(1s);
  SimulatedCluster::kill_node(*replicas.back());
  restart_edge();
  run_for(1500ms);
  expect_live_viewer(1s);
  finish_run();
}

TEST_P(PlayoutDelayTest, ElectionDoesNotRestartTheDelayOfReleasedBundles) {
  start_broadcast();
  get_workload().end_stream();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* follower : std::span(replicas).subspan(1)) {
    run_for(2s);
    restart_node(*follower);
  }
  run_for(delay + 2s);
  SimulatedCluster::kill_node(*replicas.front());
  restart_edge();
  bool is_finished = false;
  const Viewer recorder(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .cursor = Cursor{first_incarnation, 0}},
                        {.on_finished = [&](const std::optional<Error>& error) { is_finished = !error; }});
  run_for(3s);
  EXPECT_TRUE(is_finished);
  finish_run();
}

TEST_P(PlayoutDelayTest, RestartedSurvivorHoldsItsBundles) {
  start_broadcast();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  for (SimulatedNode* merger : replicas) {
    if (merger != replicas.front()) get_cluster().wipe_node(*merger);
    get_cluster().start_node(*merger);
  }
  restart_edge();
  get_workload().add_recording_viewer();
  run_for(delay + 3s);
  EXPECT_GT(get_workload().get_viewers().back().last_bundle_time, run->get_simulation().get_time() - 100ms);
  finish_run();
}

TEST_P(PlayoutDelayTest, PauseOfAnEdgeDoesNotRepeatAfterTheDelay) {
  plan.cluster.node_counts[Role::edge] = 2;
  plan.cluster.edge.max_direct_edge_count = 1;
  start_broadcast();
  for (SimulatedNode* paused : get_cluster().list_nodes(Role::edge)) {
    std::deque<Viewer> viewers;
    std::map<std::string, Duration> last_times;
    Duration longest_gap{};
    for (const std::string& address : get_cluster().list_client_addresses(Role::edge)) {
      viewers.emplace_back(
          get_workload().get_viewer_host(),
          ViewerOptions{
              .addresses = {address}, .channel = "news", .cursor = get_live_viewer().viewer->get_cursor()},
          Viewer::Handlers{.on_bundle = [&, address](const Bundle&) {
            const Duration now = run->get_simulation().get_time();
            Duration& last_time = last_times.try_emplace(address, now).first->second;
            longest_gap = std::max(longest_gap, now - std::exchange(last_time, now));
          }});
    }
    run_for(4s);
    paused->host.pause();
    run_for(3s);
    paused->host.resume();
    run_for(2s);
    longest_gap = {};
    run_for(delay);
    EXPECT_EQ(last_times.size(), 2);
    EXPECT_LT(longest_gap / 1ms, 500);
  }
  finish_run();
}

TEST_P(PlayoutDelayTest, ViewerThatChangesItsEdgeDoesNotWaitForTheDisk) {
  plan.cluster.disk.max_read_latency = 4s;
  start_broadcast();
  restart_edge();
  run_for(4s);
  expect_live_viewer(1s);
  finish_run();
}

TEST_P(PlayoutDelayTest, ViewerThatChangesItsEdgeDoesNotWaitForTheHistoryOfANewLeader) {
  plan.cluster.disk.max_read_latency = 3s;
  // The reads' latencies are random, and stall the viewer in over half of the runs.
  Duration gap{};
  for (plan.seed = 1; plan.seed <= 16 && gap < 2s; ++plan.seed) {
    start_broadcast();
    const std::vector<SimulatedNode*> replicas = list_replicas();
    for (SimulatedNode* follower : std::span(replicas).subspan(1)) {
      erase_disks({follower});
      run_for(1s);
    }
    replicas.front()->host.pause();
    restart_edge();
    run_for(3s);
    replicas.front()->host.resume();
    run_for(4s);
    ASSERT_TRUE(run->get_violations().empty());
    const auto& viewer = get_live_viewer();
    ASSERT_FALSE(viewer.is_finished);
    gap = std::max(viewer.longest_gap, run->get_simulation().get_time() - viewer.last_bundle_time.value());
  }
  EXPECT_KNOWN_ISSUE(gap >= 2s) << "the viewer has gap_ms=" << gap / 1ms;
  expect_live_viewer(2s);
}

TEST_P(PlayoutDelayTest, FirstViewerOfAnEdgeStartsAtOnce) {
  start_broadcast();
  restart_edge();
  get_workload().add_live_viewer();
  run_for(1s);
  EXPECT_GT(get_workload().get_viewers().back().bundle_count, 0);
  finish_run();
}

TEST_P(PlayoutDelayTest, NewViewerStartsAtOnceAfterATakeover) {
  start_broadcast();
  interrupt_quorum();
  get_workload().add_live_viewer();
  const auto& viewer = get_workload().get_viewers().back();
  run_for(1s);
  EXPECT_GT(viewer.bundle_count, 0);
  finish_run();
}

TEST_P(PlayoutDelayTest, NewViewerGetsTheDelayedEndOfABroadcastAfterTheNextOneStarts) {
  start_broadcast();
  get_workload().end_stream();
  run_for(2s);
  bool is_accepted = false;
  Publisher next_publisher(run->get_simulation().add_host("next-publisher"),
                           {.addresses = get_cluster().list_client_addresses(Role::ingest),
                            .channel = plan.workloads.front().request},
                           {.on_accepted = [&](ChannelId, const std::string&) { is_accepted = true; }});
  ASSERT_TRUE(run->get_simulation().run_until([&] { return is_accepted; }, 2s));
  get_workload().add_live_viewer();
  const auto& viewer = get_workload().get_viewers().back();
  run_for(2s);
  // An earlier viewer still receives the first broadcast.
  expect_live_viewer(1s);
  ASSERT_FALSE(viewer.is_finished);
  EXPECT_KNOWN_ISSUE(viewer.bundle_count == 0)
      << "the viewer waits for the playout delay of the next broadcast";
  EXPECT_GT(viewer.bundle_count, 0);
}

TEST_P(PlayoutDelayTest, ViewersThatJoinDuringATakeoverDoNotWaitForTheDelay) {
  constexpr size_t viewer_count = 80;
  start_broadcast();
  const size_t first_index = get_workload().get_viewers().size();
  interrupt_quorum([&] {
    for (size_t count = 0; count < viewer_count; ++count) {
      get_workload().add_live_viewer();
      run_for(15ms);
    }
  });
  size_t index = 0;
  for (const auto& viewer : get_workload().get_viewers()) {
    if (index++ < first_index || viewer.is_pinned) continue;
    EXPECT_GT(viewer.bundle_count, 0) << "index=" << index;
  }
}

TEST_P(PlayoutDelayTest, FirstViewerOfAnEdgeStartsAtOnceWhenTheCutIsDue) {
  start_broadcast();
  interrupt_quorum();
  run_for(delay - 3s);
  restart_edge();
  get_workload().add_live_viewer();
  const auto& viewer = get_workload().get_viewers().back();
  run_for(3s);
  EXPECT_GT(viewer.bundle_count, 0);
  finish_run();
}

TEST_P(PlayoutDelayTest, NewViewerStartsNearTheBundleThatIsDueAfterARestart) {
  start_broadcast();
  run_for(delay);
  interrupt_quorum();
  run_for(delay - 4s);
  const std::vector<SimulatedNode*> mergers = get_cluster().list_nodes(Role::merger);
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(5s);
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  // The first bundle after the takeover is due about 3 s after the restart.
  run_for(2s);
  restart_edge();
  get_workload().add_live_viewer();
  const auto& viewer = get_workload().get_viewers().back();
  run_for(4s);
  const uint64_t bundle_count = viewer.bundle_count;
  finish_run();
  ASSERT_GT(bundle_count, 0);
  // 4 s at 30 frames a second, and 3 s back to a keyframe.
  constexpr uint64_t max_bundle_count = (4 + 3) * 30;
  EXPECT_LE(bundle_count, max_bundle_count);
}

TEST_P(PlayoutDelayTest, UnitsThatAPausedLeaderLogsLateDoNotDelayTheNewGeneration) {
  start_broadcast();
  // Unaware of the interruption, the resumed leader logs the units that wait in its socket.
  get_network().partition(list_replicas().front()->host,
                          get_cluster().list_nodes(Role::coordinator).front()->host);
  interrupt_quorum();
  run_for(1s);
  get_network().heal_partitions();
  run_for(delay + 2s);
  expect_live_viewer(2s);
  expect_complete_timeline(1);
}

TEST_P(PlayoutDelayTest, ViewerGetsEveryUnitOfTwoLostQuorums) {
  start_broadcast();
  interrupt_quorum();
  run_for(2s);
  interrupt_quorum();
  run_for(delay + 2s);
  expect_live_viewer(2s);
  expect_complete_timeline(2);
}

TEST_P(PlayoutDelayTest, ViewerThatHasJustPassedACutSurvivesAnotherLostQuorum) {
  start_broadcast();
  interrupt_quorum();
  run_for(delay + 1s);
  interrupt_quorum();
  run_for(delay + 2s);
  expect_live_viewer(2s);
  expect_complete_timeline(2);
}

TEST_P(PlayoutDelayTest, ViewerThatResumesDuringALostQuorumContinuesAtItsCursor) {
  start_broadcast();
  interrupt_quorum([this] { restart_edge(); });
  run_for(delay + 2s);
  expect_live_viewer(2s);
  expect_complete_timeline(1);
}

}  // namespace
}  // namespace tracksplit
