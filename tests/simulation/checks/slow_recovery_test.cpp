// Recoveries that once took just over the limit of two seconds.

#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class SlowRecoveryTest : public ScriptedRunTest {
 protected:
  /// Starts a channel whose video stage declares three seconds more than it needs, and returns its holder.
  SimulatedNode& start_with_excess_latency(const SyntheticWork& work, Duration extra_time = {}) {
    StageConfig video = make_synthetic_stage_config(work);
    video.max_latency += 3s;
    const StageConfig audio = make_synthetic_stage_config({.delay = 20ms});
    plan.cluster.policy.pipelines = {make_synthetic_pipeline({video, audio, audio, audio})};
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type == WorkResult::type && sender.get_name().starts_with("video"))
        holder_name = sender.get_name();
    });
    run_for(extra_time);
    return get_node_by_name(holder_name);
  }

  std::string holder_name;
};

TEST_F(SlowRecoveryTest, HolderStopsReceivingBeforeItsLatencyIsMeasured) {
  const SimulatedNode& holder = start_with_excess_latency({.delay = 150ms, .startup = 3700ms});
  get_network().block(list_replicas().front()->host, holder.host);
  run_for(5s);
  expect_live_viewer(2s);
}

TEST_F(SlowRecoveryTest, StartupOfACandidateDoesNotExcuseTheHolder) {
  SimulatedNode& holder = start_with_excess_latency({.delay = 2500ms, .startup = 3s}, 10s);
  for (SimulatedNode* node : get_cluster().list_nodes(Role::video_processor)) {
    if (node == &holder) continue;
    SimulatedCluster::kill_node(*node);
    get_cluster().start_node(*node);
  }
  const SimulatedRuntime& leader = list_replicas().front()->host;
  get_network().block(leader, holder.host);
  run_for(2400ms);
  get_network().unblock(leader, holder.host);
  run_for(12s);
  expect_live_viewer(2s);
}

TEST_F(SlowRecoveryTest, RestartedLeaderReadsItsLogOnceForAllEdges) {
  plan.cluster.node_counts[Role::edge] = 4;
  plan.cluster.edge.spread_viewer_count = 1;
  plan.cluster.disk.bytes_per_second = 4'000'000;
  plan.workloads.front().request.rates.video.kbps = 2400;
  plan.workloads.front().source = {.keyframe_interval = 2500ms, .has_full_payloads = true};
  start_run();
  for (int count = 0; count < 8; ++count) get_workload().add_live_viewer();
  run_for(600ms);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  for (SimulatedNode* merger : replicas) get_cluster().start_node(*merger);
  run_for(5s);
  for (const auto& viewer : get_workload().get_viewers()) EXPECT_LT(viewer.longest_gap / 1ms, 1200);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
