// Faults that have stalled a channel in the double_failures profile, each on its fleet and with varied
// timing.

#include "adapters/directory/control_link.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class FleetStallTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  /// Starts the first channel of the fleet that `fleet_seed` draws.
  void start_fleet(uint64_t fleet_seed) {
    plan = create_run_plan(fleet_seed, FaultProfile::double_failures);
    plan.seed = GetParam();
    plan.workloads.resize(1);
    plan.workloads.front().request.name = "news";
    start_run();
  }
};
INSTANTIATE_TEST_SUITE_P(Timings, FleetStallTest, testing::Range(1, 4));

TEST_P(FleetStallTest, ViewersLeaveAnEdgeThatReachesOnlyAProvisionalLastCopy) {
  start_fleet(1102);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const auto is_with_leader = [&](const SimulatedNode& node) {
    return &node == replicas[0] || &node == replicas[1] || node.role == Role::ingest ||
           is_processor(node.role) || &node == get_cluster().list_nodes(Role::edge).front();
  };
  for (const SimulatedNode& node : get_cluster().get_nodes()) {
    for (const SimulatedNode& other : get_cluster().get_nodes()) {
      if (is_with_leader(node) && !is_with_leader(other)) get_network().partition(node.host, other.host);
    }
  }
  run_for(3s);
  for (int index = 0; index < 6; ++index) get_workload().add_live_viewer();
  run_for(4s);
  get_network().heal_partitions();
  run_for(1s);
  for (const auto& viewer : get_workload().get_viewers()) {
    if (!viewer.is_pinned) {
      EXPECT_LT(viewer.longest_gap / 1ms, 2000);
    }
  }
  finish_run();
}

}  // namespace
}  // namespace tracksplit
