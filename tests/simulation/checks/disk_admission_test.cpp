#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Two channels start per second on disks that carry about 12, until twice as many have been offered.
class DiskAdmissionTest : public ScriptedRunTest {
 protected:
  DiskAdmissionTest() {
    plan.cluster.disk.bytes_per_second = 1'000'000;
    WorkloadOptions& first = plan.workloads.front();
    first.request.rates.video.kbps = 200;
    first.source.has_full_payloads = true;
    while (plan.workloads.size() < 24) {
      WorkloadOptions workload = plan.workloads.front();
      workload.request.name = fmt::format("channel{}", plan.workloads.size());
      workload.start_delay = 500ms * plan.workloads.size();
      workload.may_be_refused = true;
      plan.workloads.push_back(std::move(workload));
    }
  }

  /// Returns the number of admitted channels.
  size_t expect_no_suspension() {
    size_t admitted_count = 0;
    for (ChannelWorkload& workload : run->get_workloads()) {
      admitted_count += workload.get_incarnation_count() > 0 ? 1 : 0;
      EXPECT_TRUE(workload.get_service().suspensions.empty()) << workload.get_service().name;
    }
    return admitted_count;
  }
};

TEST_F(DiskAdmissionTest, ChannelsAreRefusedBeforeTheDisksAreSaturated) {
  plan.cluster.node_counts[Role::merger] = 3;
  start_run();
  run_for(10s);
  const size_t admitted_count = expect_no_suspension();
  EXPECT_GE(admitted_count, 8);
  EXPECT_LE(admitted_count, 10);
  expect_live_viewer(200ms);
}

TEST_F(DiskAdmissionTest, SimultaneousStartsDoNotOverloadIdleDisks) {
  plan.cluster.node_counts[Role::merger] = 3;
  plan.cluster.disk.bytes_per_second = 10'000'000;
  for (WorkloadOptions& workload : plan.workloads) {
    workload.request.rates.video.kbps = 2500;
    workload.start_delay = 0s;
    workload.has_live_viewer = true;
  }
  start_run();
  run_for(5s);
  EXPECT_GE(expect_no_suspension(), 6);
  // Any of the channels may be among the admitted ones.
  for (const ChannelWorkload& workload : run->get_workloads()) {
    if (workload.get_incarnation_count() == 0) continue;
    SCOPED_TRACE(workload.get_service().name);
    const auto& viewers = workload.get_viewers();
    const auto viewer = std::ranges::find(viewers, false, &ChannelWorkload::ViewerRecord::is_pinned);
    ASSERT_NE(viewer, viewers.end());
    EXPECT_FALSE(viewer->is_finished);
    EXPECT_GT(viewer->last_bundle_time, run->get_simulation().get_time() - 100ms);
    EXPECT_LT(viewer->longest_gap / 1ms, 1000);
  }
}

TEST_F(DiskAdmissionTest, FullClusterRepairsTheReplicasOfAFailedMerger) {
  plan.cluster.node_counts[Role::merger] = 4;
  start_run();
  run_for(10s);
  SimulatedNode* failed_merger = list_replicas().back();
  SimulatedCluster::kill_node(*failed_merger);
  run_for(10s);
  EXPECT_GE(expect_no_suspension(), 8);
  EXPECT_EQ(std::ranges::count(list_replicas(), failed_merger), 0);
  expect_live_viewer(1s);
}

}  // namespace
}  // namespace tracksplit
