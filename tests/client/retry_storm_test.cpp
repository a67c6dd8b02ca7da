#include <gtest/gtest.h>

#include <deque>

#include "client/viewer.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// Answers one connection per `handshake_time`, oldest first. It spends that time on closed ones too.
class SlowEdge {
 public:
  SlowEdge(Simulation& simulation, const std::string& name, Duration handshake_time)
      : host_(simulation.add_host(name)),
        listener_(host_.listen(name + ":1", [this](auto accepted) { add_connection(std::move(accepted)); })),
        handshake_timer_(host_, handshake_time, [this] { answer_next_connection(); }),
        heartbeat_timer_(host_, max_edge_silence, [this] {
          for (size_t index = 0; index < answered_count_; ++index) connections_[index]->send(Heartbeat{});
        }) {}

  SimulatedRuntime& get_host() { return host_; }
  size_t count_connections() const { return connections_.size(); }

 private:
  void add_connection(std::unique_ptr<Connection> connection) {
    connection->set_handlers({[](const Frame&) {}, [](const std::string&) {}});
    connections_.push_back(std::move(connection));
  }
  void answer_next_connection() {
    if (answered_count_ < connections_.size())
      connections_[answered_count_++]->send(WatchAccepted{Cursor{ChannelId{5}, 10}});
  }

  SimulatedRuntime& host_;
  std::vector<std::unique_ptr<Connection>> connections_;
  size_t answered_count_ = 0;
  std::unique_ptr<Listener> listener_;
  PeriodicTimer handshake_timer_;
  PeriodicTimer heartbeat_timer_;
};

class RetryStormTest : public testing::Test {
 protected:
  void add_viewer(std::vector<std::string> addresses) {
    viewers.emplace_back(host, ViewerOptions{.addresses = std::move(addresses)},
                         Viewer::Handlers{.on_accepted = [this](auto&&...) { ++acceptance_count; },
                                          .on_interrupted = [this](const Error&) { ++interruption_count; }});
  }
  void add_viewers(size_t count, std::vector<std::string> addresses) {
    for (size_t index = 0; index < count; ++index) {
      std::ranges::rotate(addresses, addresses.begin() + 1);
      add_viewer(addresses);
    }
  }

  Simulation simulation{3};
  SimulatedRuntime& host = simulation.add_host("viewers");
  std::deque<Viewer> viewers;
  size_t acceptance_count = 0;
  size_t interruption_count = 0;
};

TEST_F(RetryStormTest, QueuedViewersAreServedAsFastAsTheEdgesCanAnswer) {
  const SlowEdge first(simulation, "first", 5ms);
  const SlowEdge second(simulation, "second", 5ms);
  add_viewers(600, {"first:1", "second:1"});
  simulation.run_for(1520ms);
  EXPECT_EQ(acceptance_count, 600);
  simulation.run_for(5s);
  EXPECT_LE(first.count_connections() + second.count_connections(), 3 * 600);
}

TEST_F(RetryStormTest, ViewersOfAFailedEdgeSpreadEvenlyAlthoughTheirListsAreEqual) {
  for (const bool is_silent : {false, true}) {
    const std::string prefix = is_silent ? "silent" : "closed";
    std::optional<SlowEdge> failed(std::in_place, simulation, prefix + "0", 100us);
    const SlowEdge second(simulation, prefix + "1", 100us);
    const SlowEdge third(simulation, prefix + "2", 100us);
    for (size_t count = 0; count < 600; ++count) add_viewer({prefix + "0:1", prefix + "1:1", prefix + "2:1"});
    simulation.run_for(1s);
    is_silent ? failed->get_host().pause() : failed.reset();
    simulation.run_for(1s);
    EXPECT_NEAR(second.count_connections(), 300, 50) << prefix;
    EXPECT_EQ(second.count_connections() + third.count_connections(), 600) << prefix;
    viewers.clear();
  }
}

TEST_F(RetryStormTest, ViewersOutlastAStallOfTheirOnlyEdge) {
  SlowEdge edge(simulation, "edge", 5ms);
  add_viewers(100, {"edge:1"});
  simulation.run_for(5s);
  const size_t connection_count = edge.count_connections();
  for (const Duration stall : {250ms, 1500ms}) {
    edge.get_host().pause();
    simulation.run_for(stall);
    edge.get_host().resume();
    simulation.run_for(3s);
    // Only a long stall is worth a second connection, which a load balancer may pass to another edge.
    EXPECT_EQ(edge.count_connections() - connection_count, stall < 1s ? 0 : 100);
  }
  EXPECT_EQ(interruption_count, 0);
}

TEST_F(RetryStormTest, AttemptsAtSilentEdgesStayWithinTheBudget) {
  std::deque<SlowEdge> edges;
  std::vector<std::string> addresses;
  for (int index = 0; index < 20; ++index) {
    edges.emplace_back(simulation, "edge" + std::to_string(index), 1h);
    addresses.push_back("edge" + std::to_string(index) + ":1");
  }
  add_viewers(1, addresses);
  simulation.run_for(30s);
  size_t attempt_count = 0;
  for (const SlowEdge& edge : edges) attempt_count += edge.count_connections();
  EXPECT_GE(attempt_count, 20);
  EXPECT_LE(attempt_count, 1 + 8 + 2 * 30);
}

}  // namespace
}  // namespace tracksplit
