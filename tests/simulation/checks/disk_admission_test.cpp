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
    // The watched channel must be among the admitted ones.
    workload.start_delay = &workload == &plan.workloads.front() ? 0ms : 10ms;
  }
  start_run();
  run_for(5s);
  EXPECT_GE(expect_no_suspension(), 6);
  expect_live_viewer(1s);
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
