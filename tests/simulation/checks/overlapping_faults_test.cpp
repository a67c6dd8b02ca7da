// Fault sequences that have stalled a channel in the churn profile, each on its fleet and with varied timing.

#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class OverlappingFaultsTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  /// Starts the first channel of the fleet that `fleet_seed` draws.
  void start_fleet(uint64_t fleet_seed) {
    plan = create_run_plan(fleet_seed, FaultProfile::churn);
    plan.seed = GetParam();
    plan.workloads.resize(1);
    plan.workloads.front().request.name = "news";
    start_run();
    get_workload().add_live_viewer();
    run_for(draw_duration(6s, 8s));
  }

  Duration draw_duration(Duration min, Duration max) {
    return run->get_simulation().get_random().draw_duration(min, max);
  }
  SimulatedNode& get_node(Role role) { return *get_cluster().list_nodes(role).at(GetParam() % 2); }

  /// Returns a function that ends the fault.
  static auto slow_down_disk(SimulatedNode& merger) {
    Duration& latency = merger.process->log_store->get_options().max_sync_latency;
    return [&latency, normal_latency = std::exchange(latency, 700ms)] { latency = normal_latency; };
  }

  void expect_recovery() {
    run_for(4s);
    EXPECT_LT(get_live_viewer().longest_gap / 1ms, 2000);
    finish_run();
  }
};
INSTANTIATE_TEST_SUITE_P(Timings, OverlappingFaultsTest, testing::Range(1, 11));

TEST_P(OverlappingFaultsTest, TheLeaderAndAnIngestFailBesideASlowDisk) {
  start_fleet(15643);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const auto restore_disk = slow_down_disk(*replicas[1]);
  run_for(draw_duration(500ms, 3300ms));
  SimulatedCluster::cut_power(*replicas[0]);
  run_for(137ms);
  SimulatedCluster::cut_power(get_node(Role::ingest));
  run_for(1650ms);
  SimulatedCluster::cut_power(get_node(Role::edge));
  run_for(450ms);
  restore_disk();
  expect_recovery();
}

TEST_P(OverlappingFaultsTest, ProcessorsAnIngestAndASecondMergerFailBesideASlowLeader) {
  start_fleet(18333);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  const auto restore_disk = slow_down_disk(*replicas[0]);
  run_for(1950ms);
  SimulatedCluster::cut_power(get_node(Role::video_processor));
  run_for(48ms);
  SimulatedCluster::kill_node(get_node(Role::ingest));
  run_for(495ms);
  SimulatedCluster::cut_power(get_node(Role::audio_processor));
  run_for(597ms);
  SimulatedCluster::cut_power(
      *(leader_id == replicas[0]->data.id ? replicas[1] : get_cluster().find_node(leader_id)));
  run_for(1055ms);
  restore_disk();
  expect_recovery();
}

}  // namespace
}  // namespace tracksplit
