#include <gtest/gtest.h>

#include "simulation/cluster/cluster_run.h"
#include "stage/synthetic_work.h"

namespace tracksplit {
namespace {

struct FaultOutcome {
  Duration longest_gap{};
  bool has_moved = false;
};

/// Runs one channel for 4 s, and then calls `inject_fault` with the processor of its video track.
FaultOutcome run_video_fault(bool has_video_standby, Duration decode_cpu,
                             const std::function<void(ClusterRun&, SimulatedNode&)>& inject_fault) {
  spdlog::set_level(spdlog::level::off);
  RunPlan plan{.seed = 1};
  plan.cluster.has_video_standby = has_video_standby;
  const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
  const StageConfig video = make_synthetic_stage_config({.delay = 150ms, .decode_cpu = decode_cpu});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({video, audio, audio, audio})};
  plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}},
                            .source = {.keyframe_interval = 2s}});
  ClusterRun run(plan);
  NodeId holder = NodeId::none;
  run.get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    const auto* grant = std::get_if<GrantRecord>(&entry.record);
    if (grant != nullptr && grant->track == video_track) holder = grant->processor;
  });
  run.start_channels();
  // At 4 s, the oldest undecided frame is more than 50 frames after its keyframe.
  run.get_simulation().run_for(4s);
  const NodeId first_holder = holder;
  inject_fault(run, *run.get_cluster().find_node(holder));
  run.get_simulation().run_for(2s);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("raw_bundles"), 0);
  return {run.get_workloads().front().get_viewers().front().longest_gap, holder != first_holder};
}

FaultOutcome run_video_pause(Duration duration) {
  return run_video_fault(false, 0us, [&](ClusterRun& run, SimulatedNode& node) {
    node.host.pause();
    run.get_simulation().run_for(duration);
    node.host.resume();
  });
}

TEST(StandbyTest, FailoverSkipsTheReplay) {
  const auto kill_node = [](ClusterRun&, SimulatedNode& node) { SimulatedCluster::kill_node(node); };
  EXPECT_LT(run_video_fault(true, 2500us, kill_node).longest_gap,
            run_video_fault(false, 2500us, kill_node).longest_gap - 100ms);
}

TEST(StandbyTest, HedgeOverlapsProcessingWithTheSilenceTimeout) {
  const FaultOutcome outcome = run_video_pause(2s);
  EXPECT_TRUE(outcome.has_moved);
  EXPECT_LT(outcome.longest_gap, 300ms) << "without a hedge: 250 ms of silence and 150 ms of processing";
}

TEST(StandbyTest, HolderKeepsTheLeaseIfItDeliversBeforeTheHedge) {
  const FaultOutcome outcome = run_video_pause(180ms);
  EXPECT_FALSE(outcome.has_moved);
  EXPECT_LT(outcome.longest_gap, 230ms);
}

TEST(StandbyTest, SeededFaultsCauseNoViolation) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    RunPlan plan = create_run_plan(seed);
    plan.cluster.has_video_standby = true;
    ClusterRun run(plan);
    run.run();
    EXPECT_TRUE(run.get_violations().empty())
        << "seed=" << seed << " " << run.get_violations().front().detail;
  }
}

}  // namespace
}  // namespace tracksplit
