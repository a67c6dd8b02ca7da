#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {
namespace {

class HandshakeStormTest : public testing::TestWithParam<bool> {};

TEST_P(HandshakeStormTest, SixHundredNodesWithTlsRegisterWithinFiveSeconds) {
  Simulation simulation;
  const SimulatedCluster cluster(simulation,
                                 {.node_counts = {{Role::coordinator, 3}, {Role::video_processor, 600}},
                                  .host = {.handshake_time = 2ms, .has_handshake_thread = GetParam()},
                                  .cpu_cost_scale = 1});
  while (!cluster.is_ready() && simulation.get_time() < 5s) simulation.run_for(100ms);
  const auto is_registered = [](const SimulatedNode& node) {
    return node.process->directory && node.process->directory->find_node(node.data.id) != nullptr;
  };
  EXPECT_EQ(std::ranges::count_if(cluster.get_nodes(), is_registered), 600);
}

INSTANTIATE_TEST_SUITE_P(HasHandshakeThread, HandshakeStormTest, testing::Bool());

}  // namespace
}  // namespace tracksplit
