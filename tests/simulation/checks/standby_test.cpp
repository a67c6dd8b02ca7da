#include <gtest/gtest.h>

#include "simulation/cluster/cluster_run.h"
#include "stage/synthetic_work.h"

namespace tracksplit {
namespace {

/// Kills the video processor of one channel at `kill_time`. Returns the longest gap at a viewer.
Duration measure_failover_gap(bool has_video_standby, Duration decode_cpu, Duration kill_time,
                              uint64_t seed) {
  RunPlan plan{.seed = seed};
  plan.cluster.has_video_standby = has_video_standby;
  const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
  const StageConfig video = make_synthetic_stage_config({.delay = 150ms, .decode_cpu = decode_cpu});
  plan.cluster.policy.pipelines = {
      make_default_pipeline("synthetic", MediaFormat::synthetic, {video, audio, audio, audio})};
  plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}},
                            .source = {.keyframe_interval = 2s}});
  ClusterRun run(plan);
  NodeId holder = NodeId::none;
  run.get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    const auto* grant = std::get_if<GrantRecord>(&entry.record);
    if (grant != nullptr && grant->track == video_track) holder = grant->processor;
  });
  run.start_channels();
  run.get_simulation().run_for(kill_time);
  SimulatedCluster::kill_node(*run.get_cluster().find_node(holder));
  run.get_simulation().run_for(2s);
  run.finish_channels();
  EXPECT_TRUE(run.get_violations().empty()) << run.get_violations().front().detail;
  EXPECT_EQ(run.get_statistics().at("raw_bundles"), 0);
  return run.get_workloads().front().get_viewers().front().longest_gap;
}

TEST(StandbyTest, FailoverSkipsTheReplay) {
  spdlog::set_level(spdlog::level::off);
  // At 4 s, the oldest undecided frame is more than 50 frames after its keyframe.
  const Duration cold_gap = measure_failover_gap(false, 2500us, 4s, 1);
  EXPECT_LT(measure_failover_gap(true, 2500us, 4s, 1), cold_gap - 100ms);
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
