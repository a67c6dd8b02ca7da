#include "app/admin/cluster_client.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

constexpr Duration playout_delay = 8s;

/// An operator has created the channel with a playout delay.
class EnforcedDelayTest : public ScriptedRunTest {
 protected:
  EnforcedDelayTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    WorkloadOptions& workload = plan.workloads.front();
    workload.request.playout_delay = playout_delay;
    workload.start_delay = 6s;
    start_run();
    ClusterClient client(run->get_simulation().add_host("operator"),
                         {get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
    client.execute_request({AdminAction::create_channel, workload.request.name, workload.request},
                           [](const AdminResult&) {});
    run_for(3s);
    get_workload().add_live_viewer();
    run_for(playout_delay + 1s);
  }

  void send_burst_after_pause(Duration pause_duration = 3s, Duration run_duration = 1s) {
    // 30 bundles per second, and a margin for those that have no frame.
    burst_bundle =
        get_live_viewer().viewer->get_cursor().value().next_bundle + 30 * (playout_delay / 1s) + 15;
    get_workload().get_publisher_host().pause();
    run_for(pause_duration);
    get_workload().get_publisher_host().resume();
    burst_time = run->get_simulation().get_time();
    run_for(run_duration);
  }

  void restart_nodes(const std::vector<SimulatedNode*>& nodes) {
    for (SimulatedNode* node : nodes) SimulatedCluster::kill_node(*node);
    for (SimulatedNode* node : nodes) get_cluster().start_node(*node);
  }

  void expect_delayed_burst_at_new_viewer() {
    std::optional<Duration> release_time;
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "news",
                         .cursor = Cursor{first_incarnation, burst_bundle}},
                        {.on_bundle = [&](const Bundle&) {
                          if (!release_time) release_time = run->get_simulation().get_time();
                        }});
    run_for(playout_delay + 2s);
    const Duration delay = release_time.value() - burst_time;
    EXPECT_GE(delay / 1ms, (playout_delay - 120ms) / 1ms);
    EXPECT_LT(delay / 1ms, (playout_delay + 300ms) / 1ms);
    finish_run();
  }

  /// The burst's first bundle ends the viewer's longest gap.
  void expect_delayed_burst() {
    run_for(playout_delay + 2s);
    const Duration release_time = get_live_viewer().longest_gap_start + get_live_viewer().longest_gap;
    EXPECT_NEAR((release_time - burst_time) / 1ms, playout_delay / 1ms, 120);
    finish_run();
  }

  Duration burst_time{};
  /// One of the first bundles of the burst.
  BundleIndex burst_bundle = 0;
};

TEST_F(EnforcedDelayTest, BurstAfterAPauseIsHeldForTheWholeDelay) {
  send_burst_after_pause();
  expect_delayed_burst();
}

TEST_F(EnforcedDelayTest, NextLeaderHoldsTheBurstForTheWholeDelay) {
  send_burst_after_pause();
  SimulatedCluster::kill_node(*list_replicas().front());
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge)) {
    SimulatedCluster::kill_node(*edge);
    get_cluster().start_node(*edge);
  }
  expect_delayed_burst();
}

TEST_F(EnforcedDelayTest, RestartedMergersHoldTheBurstForTheWholeDelay) {
  send_burst_after_pause();
  restart_nodes(list_replicas());
  restart_nodes(get_cluster().list_nodes(Role::edge));
  expect_delayed_burst_at_new_viewer();
}

TEST_F(EnforcedDelayTest, FollowerThatHasCaughtUpHoldsTheBurstForTheWholeDelay) {
  const std::vector<SimulatedNode*> replicas = list_replicas();
  get_network().isolate_host(replicas.back()->host);
  run_for(100ms);
  send_burst_after_pause(900ms, 100ms);
  // Otherwise the follower reads the burst from its socket, as new entries.
  get_network().reset_connections(replicas.back()->host);
  get_network().heal_partitions();
  run_for(1s);
  ASSERT_EQ(list_replicas(), replicas);
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(get_cluster().list_nodes(Role::edge));
  expect_delayed_burst_at_new_viewer();
}

TEST_F(EnforcedDelayTest, RestartedMergersAddNoGapToARepeatedBurst) {
  for (Duration time{}; time < playout_delay; time += 500ms) send_burst_after_pause(300ms, 200ms);
  restart_nodes(list_replicas());
  restart_nodes(get_cluster().list_nodes(Role::edge));
  run_for(playout_delay + 2s);
  expect_live_viewer(800ms);
  finish_run();
}

TEST_F(EnforcedDelayTest, DelayHidesALeaderFailover) {
  SimulatedCluster::cut_power(*list_replicas().front());
  run_for(playout_delay + 4s);
  expect_live_viewer(200ms);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
