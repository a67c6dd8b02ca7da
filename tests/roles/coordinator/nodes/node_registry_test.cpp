#include "roles/coordinator/nodes/node_registry.h"

#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/metadata/stored_directory.h"

namespace tracksplit {
namespace {

class NodeRegistryTest : public ControlPlaneTest {
 protected:
  NodeState get_state(const TestNode& node) const { return get_view().get_nodes().at(node.entry.id).state; }
};

TEST_F(NodeRegistryTest, ClusterVersionRisesWithTheLastUpgradedNodeAndThenRefusesEarlierOnes) {
  constexpr uint16_t next_version = peer_protocol_version + 1;
  ClusterState state(policy_, {.is_snapshot = true});
  NodeRegistry registry(state);
  const auto register_edge = [&](uint64_t id, uint16_t version) {
    return registry.register_node(
        {.id = NodeId{id}, .role = Role::edge, .name = std::to_string(id), .protocol_version = version}, 0s);
  };
  ASSERT_EQ(register_edge(1, next_version), std::nullopt);
  ASSERT_EQ(register_edge(2, peer_protocol_version), std::nullopt);
  registry.handle_disconnect(NodeId{2}, 0s);
  state.raise_cluster_version(next_version);
  EXPECT_EQ(state.get_cluster_version(), peer_protocol_version);

  ASSERT_EQ(register_edge(2, next_version), std::nullopt);
  state.take_changes({}, 100, 1000);
  state.raise_cluster_version(peer_protocol_version);
  EXPECT_FALSE(state.has_changes());
  state.raise_cluster_version(next_version);
  ASSERT_TRUE(state.has_changes());
  const DirectoryUpdate update = state.take_changes({}, 100, 1000).directory;
  EXPECT_EQ(update.cluster_version, next_version);
  EXPECT_NE(register_edge(3, peer_protocol_version).value_or("").find("upgrade"), std::string::npos);
  EXPECT_THROW(decode_store_entries(encode_store_writes(update)), std::runtime_error);
}

TEST_F(NodeRegistryTest, MergersThatReturnLastAfterALongOutageAreNotLost) {
  policy_.lost_timeout = 20s;
  start_cluster(7);
  const std::vector<NodeId> replicas = get_entry(start_channel("news")).replicas;
  for (TestNode* merger : mergers_) kill_node(*merger);
  simulation_.run_for(60s);
  for (TestNode* merger : mergers_) {
    if (std::ranges::count(replicas, merger->entry.id) == 0) start_node(*merger);
  }
  simulation_.run_for(15s);
  for (const NodeId merger : replicas) start_node(get_node(merger));
  wait_for_nodes();
}

TEST_F(NodeRegistryTest, AbsentMergersWithoutReplicasStillCountAgainstTheMajority) {
  policy_.lost_timeout = 20s;
  start_cluster(7);
  const std::vector<NodeId> replicas = get_entry(start_channel("news")).replicas;
  for (TestNode* merger : mergers_) {
    if (merger->entry.id != replicas[0] && merger->entry.id != replicas[1]) kill_node(*merger);
  }
  simulation_.run_for(60s);
  EXPECT_EQ(get_state(get_node(replicas[2])), NodeState::down);
}

TEST_F(NodeRegistryTest, LostMergerIsRefusedAfterItsEntryHasExpiredAndTheStoreWasRestored) {
  start_cluster(4);
  start_channel("news");
  TestNode& merger = *mergers_[0];
  kill_node(merger);
  simulation_.run_for(5s);
  ASSERT_EQ(execute_request({AdminAction::remove_node, merger.entry.name}), AdminOutcome::ok);
  simulation_.run_for(70s);
  store_state_ = {};
  restart_coordinators();
  start_node(merger);
  simulation_.run_for(5s);
  EXPECT_EQ(get_view().find_node(merger.entry.id), nullptr);
  EXPECT_TRUE(get_view().is_node_lost(merger.entry.id));
  EXPECT_TRUE(get_status("*")["revoked_ids"].empty());
}

TEST_F(NodeRegistryTest, PausedNodeIgnoresADrainThatHasFailed) {
  start_cluster(4);
  TestNode& merger = *mergers_[0];
  merger.host.pause();
  EXPECT_EQ(execute_request({AdminAction::drain_node, merger.entry.name}), AdminOutcome::conflict);
  merger.host.resume();
  simulation_.run_for(2s);
  EXPECT_EQ(merger.directory->get_self().state, NodeState::up);
  EXPECT_EQ(execute_request({AdminAction::drain_node, merger.entry.name}), AdminOutcome::ok);
}

TEST_F(NodeRegistryTest, DrainIsConfirmedOnlyIfTheNodeHasReceivedIt) {
  start_cluster(4);
  TestNode& merger = *mergers_[0];
  for (TestCoordinator& node : coordinators_) simulation_.get_network().partition(node.host, merger.host);
  EXPECT_EQ(execute_request({AdminAction::drain_node, merger.entry.name}), AdminOutcome::conflict);
  simulation_.get_network().heal_partitions();
  wait_for_nodes();
  EXPECT_EQ(execute_request({AdminAction::drain_node, merger.entry.name}), AdminOutcome::ok);
  EXPECT_EQ(merger.directory->get_self().state, NodeState::draining);
}

}  // namespace
}  // namespace tracksplit
