#include <gtest/gtest.h>

#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/cluster/cluster_run.h"

namespace tracksplit {
namespace {

/// One channel whose log is observed from the end of start_channel on.
class LeaseFailoverTest : public testing::Test {
 protected:
  void start_channel(const SyntheticWork& video_work, const SyntheticWork& translate_work = {.delay = 20ms}) {
    spdlog::set_level(spdlog::level::off);
    const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
    plan.cluster.policy.pipelines = {
        make_synthetic_pipeline({make_synthetic_stage_config(video_work), audio, audio,
                                 make_synthetic_stage_config(translate_work)})};
    plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}},
                              .source = {.keyframe_interval = 2s}});
    run.emplace(plan);
    run->get_cluster().add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      if (const auto* grant = std::get_if<GrantRecord>(&entry.record)) grants[grant->track] = *grant;
      if (const auto* start = std::get_if<TermStartRecord>(&entry.record)) leader = start->leader;
      const auto* decision = std::get_if<DecisionRecord>(&entry.record);
      has_fallback |= decision != nullptr && decision->fallback_reason != FallbackReason::none;
    });
    for (SimulatedNode& node : run->get_cluster().get_nodes()) node.host.set_utilization(0);
    run->start_channels();
    // At 4 s, the oldest undecided frame is more than 50 frames after its keyframe.
    run->get_simulation().run_for(4s + 2 * std::max(video_work.startup, translate_work.startup));
    has_fallback = false;
    first_grants = grants;
  }

  SimulatedNode& get_holder(TrackIndex track = video_track) {
    return *run->get_cluster().find_node(grants.at(track).processor);
  }

  void pause_node(SimulatedNode& node, Duration duration) {
    node.host.pause();
    run->get_simulation().run_for(duration);
    node.host.resume();
  }

  /// Returns the longest gap of any viewer.
  Duration finish_channel(Duration duration = 2s) {
    run->get_simulation().run_for(duration);
    run->finish_channels();
    EXPECT_TRUE(run->get_violations().empty()) << run->get_violations().front().detail;
    Duration gap{};
    for (const auto& viewer : run->get_workloads().front().get_viewers())
      gap = std::max(gap, viewer.longest_gap);
    RecordProperty("longest_gap_ms", static_cast<int>(gap / 1ms));
    return gap;
  }

  bool has_moved(TrackIndex track = video_track) {
    return grants.at(track).epoch != first_grants.at(track).epoch;
  }

  static constexpr TrackIndex translate_track = 3;
  RunPlan plan{.seed = 1};
  std::optional<ClusterRun> run;
  std::map<TrackIndex, GrantRecord> grants;
  std::map<TrackIndex, GrantRecord> first_grants;
  NodeId leader = NodeId::none;
  bool has_fallback = false;
};

TEST_F(LeaseFailoverTest, HedgeOverlapsProcessingWithTheSilenceTimeout) {
  start_channel({.delay = 150ms});
  pause_node(get_holder(), 2s);
  EXPECT_LT(finish_channel(), 230ms) << "without a hedge: 250 ms of silence and 150 ms of processing";
  EXPECT_TRUE(has_moved());
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, DelayedLeaderSpacesItsHedgesAndStillReplacesAFailedProcessor) {
  plan.cluster.node_counts[Role::audio_processor] = 2;
  start_channel({.delay = 150ms});
  SimulatedRuntime& leader_host = run->get_cluster().find_node(leader)->host;
  leader_host.set_lag(19ms);
  std::vector<Duration> offer_times;
  run->get_simulation().get_network().add_frame_observer(
      [&](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
        if (frame.type == OfferLease::type) offer_times.push_back(run->get_simulation().get_time());
      });
  pause_node(get_holder(translate_track), 2s);
  ASSERT_GE(offer_times.size(), 2);
  EXPECT_GT(offer_times[1] - offer_times[0], 70ms);
  EXPECT_LT(finish_channel(), 600ms);
  EXPECT_TRUE(has_moved(translate_track));
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, HolderKeepsTheLeaseIfItDeliversBeforeTheHedge) {
  start_channel({.delay = 150ms});
  pause_node(get_holder(), 150ms);
  EXPECT_LT(finish_channel(), 230ms);
  EXPECT_FALSE(has_moved());
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, HolderThatRecoversAsTheHedgeDeliversCausesOneGap) {
  start_channel({.delay = 150ms});
  pause_node(get_holder(), 180ms);
  EXPECT_LT(finish_channel(), 230ms);
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, ColdReplayRepeatsTheDecodingAndTheWork) {
  plan.cluster.duplicates.max_count = 0;
  start_channel({.delay = 150ms, .decode_cpu = 1ms});
  pause_node(get_holder(), 2s);
  EXPECT_LT(finish_channel(), 300ms);
  EXPECT_TRUE(grants.at(video_track).reference_frames.empty());
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, DuplicateTakesOverWithItsReferenceFrames) {
  // Only the sum of the audiences along the relay tree reaches the minimum.
  plan.cluster.duplicates.min_viewer_count = 4;
  plan.cluster.edge.max_direct_edge_count = 1;
  plan.cluster.edge.spread_viewer_count = 1;
  start_channel({.delay = 150ms, .decode_cpu = 1ms});
  pause_node(get_holder(), 2s);
  EXPECT_LT(finish_channel(), 150ms);
  EXPECT_FALSE(grants.at(video_track).reference_frames.empty());
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, NewLeaderKeepsEveryLeaseAndItsWorkInFlight) {
  start_channel({.delay = 1s}, {.delay = 1s});
  SimulatedCluster::kill_node(*run->get_cluster().find_node(leader));
  EXPECT_LT(finish_channel(), 200ms) << "repeating the work takes 1 s";
  for (const auto& [track, grant] : grants) EXPECT_FALSE(has_moved(track));
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, NewLeaderKeepsLeasesOutsideItsWindowAndMovesThemLater) {
  plan.cluster.node_counts[Role::merger] = 30;
  plan.cluster.node_counts[Role::video_processor] = 60;
  plan.cluster.node_counts[Role::audio_processor] = 60;
  start_channel({.delay = 1s}, {.delay = 1s});
  SimulatedCluster::kill_node(*run->get_cluster().find_node(leader));
  run->get_simulation().run_for(5s);
  for (const auto& [track, grant] : grants) EXPECT_FALSE(has_moved(track));
  EXPECT_LT(finish_channel(35s), 200ms);
  EXPECT_TRUE(std::ranges::any_of(grants, [this](const auto& item) { return has_moved(item.first); }));
}

TEST_F(LeaseFailoverTest, StageWithTenSecondsOfLatencyResumesWithinTwo) {
  start_channel({.delay = 150ms}, {.delay = 10s, .jitter = 300ms});
  run->get_simulation().run_for(10s);
  pause_node(get_holder(translate_track), 4s);
  EXPECT_LT(finish_channel(10s), 1500ms);
  EXPECT_TRUE(has_fallback);
}

TEST_F(LeaseFailoverTest, StagesThatLoadForSecondsFailOverWithoutFallback) {
  start_channel({.delay = 150ms, .startup = 8s}, {.delay = 20ms, .startup = 8s});
  SimulatedCluster::kill_node(get_holder());
  pause_node(get_holder(translate_track), 2s);
  EXPECT_LT(finish_channel(), 300ms);
  EXPECT_TRUE(has_moved() && has_moved(translate_track));
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, NewLeaderKeepsTheStandbys) {
  start_channel({.delay = 150ms, .startup = 8s});
  SimulatedCluster::kill_node(*run->get_cluster().find_node(leader));
  run->get_simulation().run_for(500ms);
  SimulatedCluster::kill_node(get_holder());
  EXPECT_LT(finish_channel(), 300ms);
  EXPECT_TRUE(has_moved());
  EXPECT_FALSE(has_fallback);
}

TEST_F(LeaseFailoverTest, NewLeaderKeepsASuccessorThatIsStillLoading) {
  plan.cluster.node_counts[Role::video_processor] = 3;
  start_channel({.delay = 150ms, .startup = 8s});
  SimulatedCluster::kill_node(get_holder());
  run->get_simulation().run_for(500ms);
  SimulatedCluster::kill_node(get_holder());
  first_grants = grants;
  run->get_simulation().run_for(5s);
  SimulatedCluster::kill_node(*run->get_cluster().find_node(leader));
  run->get_simulation().run_for(6s);
  EXPECT_TRUE(has_moved());
  EXPECT_LT(finish_channel(), 1s);
}

}  // namespace
}  // namespace tracksplit
