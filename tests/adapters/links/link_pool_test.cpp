#include "adapters/links/link_pool.h"

#include <gmock/gmock.h>

#include "adapters/links/status_query.h"
#include "protocol/client/client_messages.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A node that records the events of its pool.
struct Node {
  Node(SimulatedRuntime& runtime, NodeId id)
      : pool(runtime, {.node = id},
             {.on_frame = [this](
                              Link&,
                              const Frame& frame) { events.push_back(decode<StatusReply>(frame.body).json); },
              .on_up = [this](Link&) { events.emplace_back("up"); },
              .on_down =
                  [this](Link&, LinkLoss loss) {
                    events.emplace_back(loss == LinkLoss::silent ? "silent" : "closed");
                  },
              .on_status = [](const StatusRequest& request) { return "status of " + request.channel; },
              .on_suspicion_change =
                  [this](const Link& link) { suspicion_count += link.is_suspected() ? 1 : 0; },
              .is_fenced = [this](NodeId node) { return node == fenced_node; }}) {
    pool.listen(runtime.get_name() + ":1");
  }
  std::vector<std::string> take_events() { return std::exchange(events, {}); }

  std::vector<std::string> events;
  int suspicion_count = 0;
  NodeId fenced_node = NodeId::none;
  LinkPool pool;
};

class LinkPoolTest : public testing::Test {
 protected:
  Link& establish_link() {
    Link& link = dialer.pool.dial_peer(NodeId{2}, "acceptor:1");
    simulation.run_for(1s);
    EXPECT_THAT(dialer.take_events(), ElementsAre("up"));
    EXPECT_THAT(acceptor->take_events(), ElementsAre("up"));
    return link;
  }

  Simulation simulation;
  SimulatedRuntime& dialer_host = simulation.add_host("dialer");
  SimulatedRuntime& acceptor_host = simulation.add_host("acceptor");
  Node dialer{dialer_host, NodeId{1}};
  std::optional<Node> acceptor{std::in_place, acceptor_host, NodeId{2}};
};

TEST_F(LinkPoolTest, DetectsSilenceOnTimeAndLosesNothingWhenItEnds) {
  Link& link = establish_link();
  link.send(StatusReply{"before"});
  simulation.run_for(1ms);
  simulation.get_network().block(dialer_host, acceptor_host);
  link.send(StatusReply{"during"});
  simulation.run_for(245ms);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("before"));
  simulation.run_for(10ms);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("silent"));
  simulation.get_network().heal_partitions();
  simulation.run_for(1s);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("up", "during"));
  EXPECT_THAT(dialer.take_events(), IsEmpty());
}

TEST_F(LinkPoolTest, SuspectsASilentPeerEarlyAndAnIdleOneNever) {
  Link& link = establish_link();
  simulation.run_for(10s);
  link.send(StatusReply{});
  simulation.run_for(1ms);
  dialer_host.pause();
  simulation.run_for(65ms);
  EXPECT_EQ(acceptor->suspicion_count, 0);
  simulation.run_for(10ms);
  EXPECT_EQ(acceptor->suspicion_count, 1);
}

class DeferralTest : public LinkPoolTest {
 protected:
  /// Ends just after a write.
  void send_deferred_messages(Duration interval) {
    for (Duration time{}; time < 300ms; time += interval) {
      link.send_deferred(StatusReply{});
      simulation.run_for(interval);
    }
    link.send(StatusReply{});
    simulation.run_for(1ms);
    acceptor->take_events();
  }

  Link& link = establish_link();
};

TEST_F(DeferralTest, RareMessagesDoNotWait) {
  send_deferred_messages(10ms);
  link.send_deferred(StatusReply{"rare"});
  simulation.run_for(1ms);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("rare"));
}

TEST_F(DeferralTest, FrequentMessagesWaitForTheNextSendOrTheTimeLimit) {
  send_deferred_messages(1ms);
  link.send_deferred(StatusReply{"deferred"});
  simulation.run_for(2ms);
  EXPECT_THAT(acceptor->take_events(), IsEmpty());
  link.send(StatusReply{"next"});
  simulation.run_for(1ms);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("deferred", "next"));
  link.send_deferred(StatusReply{"last"});
  simulation.run_for(Link::max_deferral_time);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("last"));
}

TEST_F(DeferralTest, CloseLinkDeliversDeferredMessages) {
  send_deferred_messages(1ms);
  link.send_deferred(StatusReply{"last"});
  dialer.pool.close_link(link.get_id());
  simulation.run_for(1s);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("last", "closed"));
}

TEST_F(LinkPoolTest, StopsSuspectingAPeerThatStallsRegularly) {
  establish_link();
  for (int count = 0; count < 50; ++count) {
    dialer_host.pause();
    simulation.run_for(100ms);
    dialer_host.resume();
    simulation.run_for(417ms);
  }
  EXPECT_THAT(acceptor->suspicion_count, testing::AllOf(testing::Ge(2), testing::Le(5)));
}

TEST_F(LinkPoolTest, MeasuresTheRoundTripWithoutAStall) {
  const Link& link = establish_link();
  const Duration round_trip_time = link.get_round_trip_time();
  EXPECT_GT(round_trip_time, 0us);
  simulation.run_for(1s);
  acceptor_host.pause();
  simulation.run_for(200ms);
  acceptor_host.resume();
  simulation.run_for(100ms);
  EXPECT_EQ(link.get_round_trip_time(), 2 * round_trip_time);
}

TEST_F(LinkPoolTest, FencedPeerLosesItsLinkAndGetsNoNewOne) {
  Link& link = establish_link();
  acceptor->fenced_node = NodeId{1};
  simulation.run_for(400ms);
  const PeriodicTimer timer(dialer_host, 1ms, [&] { link.send(StatusReply{"stale"}); });
  simulation.run_for(2s);
  EXPECT_THAT(acceptor->take_events(), ElementsAre("closed"));
  EXPECT_THAT(dialer.take_events(), ElementsAre("closed"));
}

TEST_F(LinkPoolTest, RefusesAPeerBelowTheMinimumVersion) {
  std::string message;
  const auto connection = dialer_host.connect("acceptor:1");
  connection->set_handlers(
      {.on_frame = [&](const Frame& frame) { message = decode<Error>(frame.body).message; }});
  connection->send(Hello{.node = NodeId{1}, .version = 4});
  simulation.run_for(1s);
  EXPECT_THAT(message,
              testing::StartsWith(
                  "peer protocol version 4 is below this node's minimum of 5: nodes of release 0.4.0"));
  EXPECT_THAT(acceptor->take_events(), IsEmpty());
}

TEST_F(LinkPoolTest, PausedNodeDoesNotSuspectItsPeer) {
  establish_link();
  dialer_host.pause();
  simulation.run_for(2s);
  dialer_host.resume();
  simulation.run_for(1s);
  EXPECT_THAT(dialer.take_events(), IsEmpty());
  EXPECT_THAT(acceptor->take_events(), ElementsAre("silent", "up"));
}

TEST_F(LinkPoolTest, ClosesAfterLongSilenceAndReconnects) {
  establish_link();
  simulation.get_network().partition(dialer_host, acceptor_host);
  simulation.run_for(5100ms);
  EXPECT_THAT(dialer.take_events(), ElementsAre("silent", "closed"));
  simulation.get_network().heal_partitions();
  simulation.run_for(400ms);
  EXPECT_THAT(dialer.take_events(), ElementsAre("up"));
}

TEST_F(LinkPoolTest, ReconnectsToARestartedPeerWithinTheMaximumBackoff) {
  const LinkId id = establish_link().get_id();
  acceptor_host.crash();
  acceptor.reset();
  simulation.run_for(10s);
  acceptor.emplace(acceptor_host, NodeId{2});
  simulation.run_for(260ms);
  EXPECT_THAT(dialer.take_events(), ElementsAre("closed", "up"));
  EXPECT_TRUE(dialer.pool.find(id)->is_up());
}

TEST_F(LinkPoolTest, WaitsLongerAfterEachTimeoutUntilASlowPeerAnswers) {
  std::vector<std::unique_ptr<Connection>> connections;
  std::vector<std::unique_ptr<Timer>> timers;
  const auto listener = acceptor_host.listen("acceptor:2", [&](std::unique_ptr<Connection> accepted) {
    Connection& connection = *connections.emplace_back(std::move(accepted));
    timers.push_back(acceptor_host.create_timer(
        [&connection] { connection.send(Hello{.node = NodeId{2}, .version = peer_protocol_version}); }));
    timers.back()->start_at(acceptor_host.now() + 3s);
  });
  dialer.pool.dial_peer(NodeId{2}, "acceptor:2");
  simulation.run_for(7s);
  EXPECT_THAT(dialer.take_events(), testing::Contains("up"));
  EXPECT_EQ(connections.size(), 3);
}

TEST_F(LinkPoolTest, RedialsOfAPeerThatAcceptsAndClosesHaveABudget) {
  int connection_count = 0;
  const auto listener = acceptor_host.listen("acceptor:2", [&](std::unique_ptr<Connection> connection) {
    ++connection_count;
    connection->send(Hello{.node = NodeId{2}, .version = peer_protocol_version});
  });
  dialer.pool.dial_peer(NodeId{2}, "acceptor:2");
  simulation.run_for(10s);
  EXPECT_GE(connection_count, 40);
  EXPECT_LE(connection_count, 90);
}

TEST_F(LinkPoolTest, NodeWithAnotherIdReceivesNothing) {
  dialer.pool.dial_peer(NodeId{3}, "acceptor:1").send(StatusReply{"for node 3"});
  simulation.run_for(2s);
  EXPECT_THAT(dialer.take_events(), IsEmpty());
  EXPECT_THAT(acceptor->take_events(), IsEmpty());
}

TEST_F(LinkPoolTest, NewAddressReportsTheCloseOutsideTheCall) {
  Link& link = establish_link();
  acceptor->pool.listen("acceptor:2");
  EXPECT_EQ(&dialer.pool.dial_peer(NodeId{2}, "acceptor:2"), &link);
  EXPECT_THAT(dialer.take_events(), IsEmpty());
  simulation.run_for(100ms);
  EXPECT_THAT(dialer.take_events(), ElementsAre("closed", "up"));
}

TEST_F(LinkPoolTest, CloseLinkDeliversQueuedMessagesWithoutALocalCallback) {
  Link& link = establish_link();
  link.send(StatusReply{"last"});
  dialer.pool.close_link(link.get_id());
  simulation.run_for(1s);
  EXPECT_EQ(dialer.pool.find_dialed(NodeId{2}), nullptr);
  EXPECT_THAT(dialer.take_events(), IsEmpty());
  EXPECT_THAT(acceptor->take_events(), ElementsAre("last", "closed"));
}

TEST_F(LinkPoolTest, SendsHeartbeatsOnlyOnAnIdleLink) {
  int heartbeat_count = 0;
  simulation.get_network().add_frame_observer(
      [&](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
        if (&sender == &dialer_host && frame.type == Heartbeat::type) ++heartbeat_count;
      });
  Link& link = establish_link();
  EXPECT_NEAR(heartbeat_count, 20, 2);
  const PeriodicTimer timer(dialer_host, 33ms, [&] { link.send(StatusReply{}); });
  simulation.run_for(100ms);
  heartbeat_count = 0;
  simulation.run_for(1s);
  EXPECT_EQ(heartbeat_count, 0);
}

TEST_F(LinkPoolTest, ClosesAConnectionThatNeverIdentifiesItself) {
  bool is_closed = false;
  const auto connection = dialer_host.connect("acceptor:1");
  connection->set_handlers({.on_close = [&](const std::string&) { is_closed = true; }});
  simulation.run_for(6s);
  EXPECT_TRUE(is_closed);
  EXPECT_THAT(acceptor->take_events(), IsEmpty());
}

TEST_F(LinkPoolTest, IdleConnectionsDoNotKeepAPeerOut) {
  std::vector<std::unique_ptr<Connection>> connections(5000);
  size_t closed_count = 0;
  for (std::unique_ptr<Connection>& connection : connections) {
    connection = dialer_host.connect("acceptor:1");
    connection->set_handlers({.on_close = [&](const std::string&) { ++closed_count; }});
  }
  simulation.run_for(100ms);
  EXPECT_EQ(closed_count, 5000 - 4096);
  establish_link();
}

TEST_F(LinkPoolTest, AcceptsALimitedNumberOfConnections) {
  std::vector<std::unique_ptr<Connection>> connections;
  size_t accepted_count = 0;
  while (connections.size() < 17'000) {
    Connection& connection = *connections.emplace_back(dialer_host.connect("acceptor:1"));
    connection.set_handlers({.on_frame = [&](const Frame&) { ++accepted_count; }});
    connection.send(Hello{.node = NodeId{1}, .version = peer_protocol_version, .is_urgent = true});
    if (connections.size() % 1000 == 0) simulation.run_for(20ms);
  }
  EXPECT_EQ(accepted_count, 16'384);
}

TEST_F(LinkPoolTest, StatusQueryReturnsTheReplyOrTimesOut) {
  std::vector<std::string> results;
  const auto record_result = [&](const StatusResult& result) {
    results.push_back(result.json.value_or(result.error));
  };
  auto query = query_status(dialer_host, "acceptor:1", {"news"}, 1s, record_result);
  simulation.run_for(2s);
  acceptor_host.pause();
  query = query_status(dialer_host, "acceptor:1", {}, 1s, record_result);
  simulation.run_for(2s);
  EXPECT_THAT(results, ElementsAre("status of news", "no status reply within 1000 ms"));
}

}  // namespace
}  // namespace tracksplit
