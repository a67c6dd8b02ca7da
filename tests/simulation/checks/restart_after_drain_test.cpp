#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class RestartAfterDrainTest : public ScriptedRunTest, public testing::WithParamInterface<Role> {};

TEST_P(RestartAfterDrainTest, NodeServesAlthoughNoCoordinatorRecordsItsRestart) {
  start_run();
  const std::vector<SimulatedNode*> nodes = get_cluster().list_nodes(GetParam());
  ASSERT_EQ(nodes.size(), 2);
  nodes[0]->host.post([&] { nodes[0]->process->service->start_drain([] {}); });
  run_for(2s);
  SimulatedCluster::kill_node(*get_cluster().list_nodes(Role::coordinator).front());
  SimulatedCluster::stop_node(*nodes[0]);
  get_cluster().start_node(*nodes[0]);
  run_for(5s);
  SimulatedCluster::kill_node(*nodes[1]);
  run_for(3s);
  size_t processed_count = 0;
  get_cluster().add_entry_observer([&](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
    const auto* decision = std::get_if<DecisionRecord>(&entry.record);
    if (decision != nullptr && decision->track == video_track &&
        decision->fallback_reason == FallbackReason::none)
      ++processed_count;
  });
  run_for(1s);
  EXPECT_GT(processed_count, 25 * plan.cluster.policy.payload_copy_count);
  run.reset();
}

INSTANTIATE_TEST_SUITE_P(Roles, RestartAfterDrainTest, testing::Values(Role::ingest, Role::video_processor));

}  // namespace
}  // namespace tracksplit
