#include "known_issues/expected_failure.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The video pauses while the audio continues, and has no keyframe after the first.
class VideoPauseTest : public ScriptedRunTest {
 protected:
  VideoPauseTest() {
    plan.cluster.node_counts[Role::merger] = 7;
    plan.cluster.policy.retention = 10s;
    plan.workloads.front().source.keyframe_interval = 1h;
  }

  void start_pause(Duration duration) {
    start_run();
    get_workload().get_generator().pause_video(duration);
  }

  void expect_immediate_start() {
    get_workload().add_live_viewer();
    const auto& viewer = get_workload().get_viewers().back();
    run_for(1s);
    EXPECT_GT(viewer.bundle_count, 0);
    EXPECT_LT(viewer.bundle_count, 100);
  }

  /// finish_run checks that every viewer can decode its frames.
  void expect_complete_video() {
    EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
    finish_run();
  }

  /// Takes 3 s.
  void interrupt_quorum() {
    const std::vector<SimulatedNode*> replicas = list_replicas();
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
    run_for(3s);
    for (const size_t index : {0, 1}) get_cluster().start_node(*replicas[index]);
  }
  size_t count_entries() {
    return list_replicas().front()->data.disk.replicas.at(first_incarnation).entries.size();
  }
};

TEST_F(VideoPauseTest, DeltaFramesFollowALongPause) {
  start_pause(14s);
  run_for(12s);
  expect_immediate_start();
  run_for(4s);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  expect_complete_video();
}

TEST_F(VideoPauseTest, LogStopsGrowingAndTheNextLeaderHasTheReferences) {
  start_pause(150s);
  run_for(50s);
  const size_t entry_count = count_entries();
  run_for(90s);
  EXPECT_LT(count_entries(), entry_count * 3 / 2);
  SimulatedCluster::kill_node(*list_replicas().front());
  run_for(3s);
  expect_immediate_start();
  run_for(10s);
  EXPECT_FALSE(get_live_viewer().is_last_bundle_raw);
  expect_complete_video();
}

TEST_F(VideoPauseTest, ViewerThatJoinsInThePauseCanDecodeFallback) {
  start_run();
  for (SimulatedNode* processor : get_cluster().list_nodes(Role::video_processor))
    SimulatedCluster::kill_node(*processor);
  run_for(3s);
  get_workload().get_generator().pause_video(14s);
  run_for(12s);
  expect_immediate_start();
  run_for(4s);
  for (SimulatedNode* processor : get_cluster().list_nodes(Role::video_processor))
    get_cluster().start_node(*processor);
  expect_complete_video();
}

TEST_F(VideoPauseTest, DeltaFramesFollowALostQuorumInThePause) {
  start_pause(8s);
  run_for(500ms);
  interrupt_quorum();
  run_for(3s);
  get_workload().add_live_viewer();
  run_for(1s);
  const auto& viewer = get_workload().get_viewers().back();
  EXPECT_GT(viewer.last_bundle_time, run->get_simulation().get_time() - 100ms);
  const size_t first_bundle_count = viewer.bundle_count;
  run_for(4s);
  expect_complete_video();
  EXPECT_KNOWN_ISSUE(first_bundle_count >= 100) << "the viewer starts at the keyframe before the pause";
  EXPECT_LT(first_bundle_count, 100);
}

TEST_F(VideoPauseTest, ViewerStartsAtOnceInALongPauseAfterALostQuorum) {
  start_pause(14s);
  run_for(500ms);
  interrupt_quorum();
  run_for(8500ms);
  expect_immediate_start();
  run_for(4s);
  expect_complete_video();
}

TEST_F(VideoPauseTest, DeltaFramesFollowTwoLostQuorumsInALongPause) {
  start_pause(60s);
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    run_for(12s);
    interrupt_quorum();
  }
  run_for(34s);
  expect_complete_video();
}

}  // namespace
}  // namespace tracksplit
