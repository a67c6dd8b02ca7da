#include "protocol/peer/early_release_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class EarlyReleaseTest : public ScriptedRunTest {
 protected:
  EarlyReleaseTest() {
    plan.cluster.node_counts[Role::merger] = 5;
    plan.cluster.edge.early_release_viewer_count = 1;
    plan.network.min_delay = plan.network.max_delay = 10ms;
  }

  /// Of a viewer that has joined when its edge already releases early, if it ever does.
  Duration measure_least_delay() {
    start_run();
    Duration least_delay = Duration::max();
    const Viewer viewer(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge), .channel = "news"},
                        {.on_bundle = [&](const Bundle& bundle) {
                          if (bundle.video.frames.empty()) return;
                          least_delay = std::min(
                              least_delay, run->get_simulation().get_time() -
                                               bundle.video.frames.back().unit.timestamp.time_since_epoch());
                        }});
    run_for(3s);
    return least_delay;
  }
};

TEST_F(EarlyReleaseTest, BundlesTakeOneHopLess) {
  const Duration early_delay = measure_least_delay();
  plan.cluster.edge.early_release_viewer_count = 0;
  EXPECT_NEAR((measure_least_delay() - early_delay) / 1ms, 10, 2);
}

TEST_F(EarlyReleaseTest, EdgeThatReachesOnlyTheLeaderReleasesAtItsCommit) {
  start_run();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* edge : get_cluster().list_nodes(Role::edge))
    get_network().partition(edge->host, replicas[1]->host);
  run_for(2s);
  expect_live_viewer(100ms);
  get_network().heal_partitions();
  finish_run();
}

TEST_F(EarlyReleaseTest, EdgeHoldsThePartsOfALeaderWithoutFollowers) {
  size_t condition_count = 0;
  start_run([&](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
    condition_count += frame.type == ReleaseCondition::type ? 1 : 0;
  });
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (const size_t index : {1, 2}) replicas[index]->host.pause();
  run_for(50ms);
  condition_count = 0;
  const uint64_t bundle_count = get_live_viewer().bundle_count;
  run_for(150ms);
  EXPECT_GT(condition_count, 0);
  EXPECT_EQ(get_live_viewer().bundle_count, bundle_count);
  for (const size_t index : {1, 2}) replicas[index]->host.resume();
  finish_run();
}

}  // namespace
}  // namespace tracksplit
