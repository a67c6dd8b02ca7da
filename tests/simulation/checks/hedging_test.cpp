#include <ranges>

#include "protocol/client/client_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class HedgingTest : public ScriptedRunTest {
 protected:
  /// Also finds the servers of the publisher and of a viewer, and counts the requests from then on.
  void start_observed_run() {
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type == PublishAck::type) server_hosts[Role::ingest] = &sender;
      if (frame.type == Bundle::type) server_hosts[Role::edge] = &sender;
      if (frame.type == WatchRequest::type || frame.type == PublishRequest::type) ++request_count;
    });
    request_count = 0;
  }

  SimulatedNode& get_server(Role role) {
    return *std::ranges::find(get_cluster().get_nodes(), server_hosts.at(role),
                              [](const SimulatedNode& node) { return &node.host; });
  }

  void drain_node(SimulatedNode& node) {
    node.host.post([this, &node] {
      node.process->service->start_drain([this, &node] {
        run->get_simulation().schedule({}, [&node] { SimulatedCluster::stop_node(node); });
      });
    });
  }

  void expect_gaps_below(Duration max_gap) {
    run_for(4s);
    for (const auto& viewer : get_workload().get_viewers()) {
      EXPECT_GT(viewer.last_bundle_time, run->get_simulation().get_time() - max_gap);
      EXPECT_LT(viewer.longest_gap / 1ms, max_gap / 1ms);
    }
    RecordProperty("gap_ms",
                   static_cast<int>(
                       std::ranges::max(get_workload().get_viewers() |
                                        std::views::transform(&ChannelWorkload::ViewerRecord::longest_gap)) /
                       1ms));
    expect_takeovers(0);
    finish_run();
  }

  std::map<Role, const SimulatedRuntime*> server_hosts;
  size_t request_count = 0;
};

class ServerFaultTest : public HedgingTest, public testing::WithParamInterface<Role> {};
INSTANTIATE_TEST_SUITE_P(Roles, ServerFaultTest, testing::Values(Role::ingest, Role::edge),
                         [](const auto& test) { return test.param == Role::ingest ? "ingest" : "edge"; });

TEST_P(ServerFaultTest, SilentServer) {
  start_observed_run();
  get_server(GetParam()).host.pause();
  expect_gaps_below(170ms);
}

class UnknownNameTest : public ServerFaultTest {
 protected:
  /// Afterwards, no other server of the role has the channel's entry.
  void restart_other_servers() {
    for (SimulatedNode* node : get_cluster().list_nodes(GetParam())) {
      if (node == &get_server(GetParam())) continue;
      SimulatedCluster::kill_node(*node);
      get_cluster().start_node(*node);
    }
    run_for(500ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Roles, UnknownNameTest, testing::Values(Role::ingest, Role::edge),
                         [](const auto& test) { return test.param == Role::ingest ? "ingest" : "edge"; });

TEST_P(UnknownNameTest, SilentServerWithoutCoordinators) {
  start_observed_run();
  const std::vector<SimulatedNode*> coordinators = get_cluster().list_nodes(Role::coordinator);
  for (SimulatedNode* node : coordinators) SimulatedCluster::kill_node(*node);
  run_for(3s);
  restart_other_servers();
  get_server(GetParam()).host.pause();
  get_workload().add_live_viewer();
  run->get_simulation().schedule(3500ms, [=, this] {
    for (SimulatedNode* node : coordinators) get_cluster().start_node(*node);
  });
  expect_gaps_below(170ms);
}

TEST_P(UnknownNameTest, ServerFallsSilentTogetherWithTheCoordinators) {
  start_observed_run();
  restart_other_servers();
  for (SimulatedNode* node : get_cluster().list_nodes(Role::coordinator)) {
    node->host.pause();
    run->get_simulation().schedule(3500ms, [node] { node->host.resume(); });
  }
  get_server(GetParam()).host.pause();
  expect_gaps_below(170ms);
}

TEST_P(ServerFaultTest, ServerThatReachesOnlyItsClients) {
  start_observed_run();
  const SimulatedNode& server = get_server(GetParam());
  for (const SimulatedNode& node : get_cluster().get_nodes()) get_network().partition(server.host, node.host);
  expect_gaps_below(170ms);
}

TEST_P(ServerFaultTest, ServerThatCannotSendToOtherNodes) {
  start_observed_run();
  const SimulatedNode& server = get_server(GetParam());
  for (const SimulatedNode& node : get_cluster().get_nodes()) get_network().block(server.host, node.host);
  expect_gaps_below(170ms);
}

TEST_F(HedgingTest, LeaderThatCannotSend) {
  start_observed_run();
  const SimulatedNode& leader = *list_replicas().front();
  for (const SimulatedNode& node : get_cluster().get_nodes()) get_network().block(leader.host, node.host);
  expect_gaps_below(200ms);
}

TEST_F(HedgingTest, LeaderThatCannotReceive) {
  start_observed_run();
  const SimulatedNode& leader = *list_replicas().front();
  for (const SimulatedNode& node : get_cluster().get_nodes()) get_network().block(node.host, leader.host);
  expect_gaps_below(200ms);
}

TEST_F(HedgingTest, MergersThatStallTogetherCauseNoRequest) {
  start_observed_run();
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) merger->host.pause();
  run_for(200ms);
  for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) merger->host.resume();
  run_for(1s);
  EXPECT_EQ(request_count, 0);
  finish_run();
}

TEST_F(HedgingTest, LongLinksWithJitterCauseNoRequestAndNoElection) {
  plan.network.min_delay = 40ms;
  plan.network.max_delay = 70ms;
  start_observed_run();
  run_for(10s);
  request_count = 0;
  const NodeId first_leader = leader_id;
  for (int second = 0; second < 60; ++second) {
    run_for(1s);
    ASSERT_EQ(leader_id, first_leader);
  }
  EXPECT_EQ(request_count, 0);
  EXPECT_GT(get_workload().get_viewers().front().last_bundle_time, run->get_simulation().get_time() - 200ms);
  finish_run();
}

// A new connection takes over 100 ms here, which would show in the gap if the old one ended first.
TEST_P(ServerFaultTest, DrainOverLongLinks) {
  plan.network.min_delay = plan.network.max_delay = 20ms;
  start_observed_run();
  SimulatedNode& server = get_server(GetParam());
  drain_node(server);
  expect_gaps_below(60ms);
  EXPECT_EQ(server.process, nullptr);
}

TEST_F(HedgingTest, PlannedMoveOfTheLeaderIsInvisible) {
  plan.cluster.node_counts[Role::merger] = 4;
  start_observed_run();
  SimulatedNode& leader = *list_replicas().front();
  drain_node(leader);
  run_for(3s);
  EXPECT_NE(leader_id, leader.data.id);
  EXPECT_EQ(request_count, 0);
  expect_gaps_below(50ms);
}

TEST_F(HedgingTest, LateSegmentsCauseFewRequests) {
  plan.network.min_delay = plan.network.max_delay = 30ms;
  start_observed_run();
  const SimulatedRuntime& viewer_host = get_workload().get_viewer_host();
  // Twice a second, a lost segment holds the viewers' input back for a round trip and more.
  for (int count = 0; count < 60; ++count) {
    for (const SimulatedNode* edge : get_cluster().list_nodes(Role::edge))
      get_network().block(edge->host, viewer_host);
    run_for(100ms);
    get_network().heal_partitions();
    run_for(407ms);
  }
  EXPECT_LE(request_count, 3 * get_workload().get_viewers().size());
  finish_run();
}

TEST_F(HedgingTest, StalledPublisherCausesNoRequest) {
  start_observed_run();
  get_workload().get_publisher_host().pause();
  run_for(10s);
  get_workload().get_publisher_host().resume();
  run_for(5s);
  EXPECT_EQ(request_count, 0);
  finish_run();
}

TEST_F(HedgingTest, SilentLeaderCausesNoRequest) {
  start_observed_run();
  list_replicas().front()->host.pause();
  run_for(3s);
  EXPECT_EQ(request_count, 0);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
