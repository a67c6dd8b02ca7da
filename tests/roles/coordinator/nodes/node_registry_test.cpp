#include "roles/coordinator/nodes/node_registry.h"

#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class NodeRegistryTest : public ControlPlaneTest {
 protected:
  NodeState get_state(const TestNode& node) const { return get_view().get_nodes().at(node.entry.id).state; }
};

TEST_F(NodeRegistryTest, EarlierMergerIsRefusedOnceLogsMayHaveRecordsThatItCannotApply) {
  const auto make_merger = [](uint64_t id, uint16_t version) {
    return NodeEntry{
        .id = NodeId{id}, .role = Role::merger, .name = std::to_string(id), .protocol_version = version};
  };
  const auto find_rejection = [&](uint16_t other_version, std::vector<ChannelEntry> channels) {
    ClusterState state(policy_, {.is_snapshot = true,
                                 .nodes = {make_merger(1, 4), make_merger(2, other_version)},
                                 .channels = std::move(channels)});
    return NodeRegistry(state).register_node(make_merger(3, 3), 0s);
  };
  const ChannelEntry channel{.id = ChannelId{1}, .name = "news", .replicas = {NodeId{1}, NodeId{2}}};
  EXPECT_NE(find_rejection(4, {channel}).value_or("").find("upgrade"), std::string::npos);
  EXPECT_EQ(find_rejection(3, {channel}), std::nullopt);
  EXPECT_EQ(find_rejection(4, {}), std::nullopt);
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
