#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// One frame a second, and no keyframe after the first.
class SlideShowTest : public ScriptedRunTest {
 protected:
  SlideShowTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    plan.cluster.policy.retention = 10s;
    plan.workloads.front().request.rates.video = {1s, 8};
    plan.workloads.front().source.keyframe_interval = 250s;
    start_run();
    run_for(50s);
  }

  size_t count_entries() {
    return list_replicas().front()->data.disk.replicas.at(first_incarnation).entries.size();
  }
};

TEST_F(SlideShowTest, LogStopsGrowing) {
  const size_t entry_count = count_entries();
  run_for(90s);
  EXPECT_LT(count_entries(), entry_count * 3 / 2);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
}

TEST_F(SlideShowTest, NextLeaderAndProcessorsGetTheFramesSinceTheKeyframe) {
  SimulatedCluster::kill_node(*list_replicas().front());
  for (SimulatedNode* processor : get_cluster().list_nodes(Role::video_processor))
    SimulatedCluster::kill_node(*processor);
  run_for(5s);
  for (SimulatedNode* processor : get_cluster().list_nodes(Role::video_processor))
    get_cluster().start_node(*processor);
  run_for(30s);
  EXPECT_GT(get_live_viewer().raw_bundle_count, 0);
  EXPECT_FALSE(get_live_viewer().is_last_bundle_raw);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  finish_run();
}

TEST_F(SlideShowTest, TakeoverHasTheFramesSinceTheKeyframe) {
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  for (const size_t index : {0, 1}) {
    get_cluster().wipe_node(*replicas[index]);
    get_cluster().start_node(*replicas[index]);
  }
  run_for(3s);
  const uint64_t bundle_count = get_live_viewer().bundle_count;
  run_for(2s);
  EXPECT_GT(get_live_viewer().bundle_count, bundle_count);
  EXPECT_FALSE(get_live_viewer().is_last_bundle_raw);
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::rejected), 0);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
