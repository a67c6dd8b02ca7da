#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Five lanes and their renderer, each on a processor of its own, and one spare processor.
class LanesTest : public ScriptedRunTest {
 protected:
  static constexpr TrackIndex first_lane = 7;

  LanesTest() {
    StageConfig video = make_synthetic_stage_config({.delay = 150ms});
    video.min_lane_count = 5;
    video.privacy = true;
    const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
    plan.cluster.policy.pipelines = {make_synthetic_pipeline({video, audio, audio, audio})};
    plan.cluster.node_counts[Role::video_processor] = 7;
    plan.cluster.max_track_counts.video = 1;
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      dispatch_frame<WorkResult>(
          frame, [&](const WorkResult& result) { hosts[result.lease.track] = sender.get_name(); });
    });
    get_cluster().add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      if (const auto* grant = std::get_if<GrantRecord>(&entry.record)) moved_tracks.insert(grant->track);
      const auto* decision = std::get_if<DecisionRecord>(&entry.record);
      if (decision == nullptr) return;
      if (decision->fallback_reason != FallbackReason::none)
        fallbacks[decision->track].insert(decision->position);
      if ((decision->flags & unit_flags::repeated) != 0) concealed_positions.insert(decision->position);
    });
  }

  SimulatedNode& get_holder(TrackIndex track) { return get_node_by_name(hosts.at(track)); }

  void expect_recovery(const std::set<TrackIndex>& expected_moves, Duration max_gap) {
    run_for(3s);
    expect_live_viewer(max_gap);
    EXPECT_EQ(moved_tracks, expected_moves);
    EXPECT_TRUE(fallbacks.empty());
    finish_run();
  }

  std::map<TrackIndex, std::string> hosts;
  std::set<TrackIndex> moved_tracks;
  std::map<TrackIndex, std::set<Position>> fallbacks;
  std::set<Position> concealed_positions;
};

TEST_F(LanesTest, KilledLaneMovesAlone) {
  SimulatedCluster::kill_node(get_holder(first_lane + 2));
  expect_recovery({first_lane + 2}, 220ms);
}

TEST_F(LanesTest, PausedLaneIsFenced) {
  SimulatedNode& node = get_holder(first_lane);
  node.host.pause();
  run_for(1s);
  node.host.resume();
  expect_recovery({first_lane}, 320ms);
}

TEST_F(LanesTest, KilledRendererRepeatsNoAnalysis) {
  SimulatedCluster::kill_node(get_holder(video_track));
  expect_recovery({video_track}, 60ms);
}

TEST_F(LanesTest, DrainMovesALaneWithoutAGap) {
  get_holder(first_lane + 4).process->service->start_drain([] {});
  expect_recovery({first_lane + 4}, 60ms);
}

TEST_F(LanesTest, LanesOutliveTheirLeader) {
  SimulatedCluster::kill_node(*list_replicas().front());
  expect_recovery({}, 300ms);
}

TEST_F(LanesTest, LaneWithoutAProcessorConcealsOnlyItsOwnFrames) {
  SimulatedNode& node = get_holder(first_lane + 1);
  SimulatedCluster::kill_node(get_holder(first_lane));
  run_for(1s);
  SimulatedCluster::kill_node(node);
  run_for(3s);
  get_cluster().start_node(node);
  run_for(3s);
  expect_live_viewer(1s);
  finish_run();
  EXPECT_FALSE(moved_tracks.contains(video_track));
  ASSERT_EQ(fallbacks.size(), 1);
  EXPECT_EQ(fallbacks[first_lane + 1], concealed_positions);
  EXPECT_NEAR(concealed_positions.size(), 21, 4);
}

}  // namespace
}  // namespace tracksplit
