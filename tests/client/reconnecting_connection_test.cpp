#include "client/reconnecting_connection.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

TEST(ReconnectingConnectionTest, IdleTimeoutDoublesPerAddress) {
  Simulation simulation;
  SimulatedRuntime& server = simulation.add_host("server");
  const std::vector<std::string> addresses{"server:1", "server:2", "server:3", "server:4"};
  std::vector<std::unique_ptr<Connection>> silent_connections;
  std::vector<std::unique_ptr<Listener>> listeners;
  listeners.reserve(addresses.size());
  for (const std::string& address : addresses) {
    listeners.push_back(server.listen(address, [&](std::unique_ptr<Connection> connection) {
      connection->set_handlers({[](const Frame&) {}, [](const std::string&) {}});
      silent_connections.push_back(std::move(connection));
    }));
  }

  Duration open_time{};
  std::vector<Duration> timeouts;
  std::optional<ReconnectingConnection> client;
  client.emplace(simulation.add_host("client"), addresses,
                 ReconnectingConnection::Handlers{
                     .on_open = [&](ServerConnection&, uint8_t) { open_time = simulation.get_time(); },
                     .on_loss =
                         [&](const Error& cause, bool) {
                           timeouts.push_back(simulation.get_time() - open_time);
                           client->retry_connection(cause);
                         }},
                 ReconnectingConnection::ClientKind::publisher);
  ASSERT_TRUE(simulation.run_until([&] { return timeouts.size() == 5; }, 20s));
  EXPECT_LT(timeouts[3], 500ms);
  EXPECT_GE(timeouts[4], 800ms);
}

/// Three zones of 20 servers, which accept every request. All clients start in the first, which is then cut
/// off.
class ZoneCutTest : public testing::TestWithParam<ReconnectingConnection::ClientKind> {
 protected:
  struct Zone {
    SimulatedRuntime& host;
    std::vector<std::unique_ptr<Listener>> listeners;
    std::vector<std::unique_ptr<Connection>> connections;
    std::optional<PeriodicTimer> heartbeat_timer;
  };

  void add_zone() {
    const std::string name = "zone" + std::to_string(zones.size());
    Zone& zone = zones.emplace_back(simulation.add_host(name));
    for (int port = 1; port <= 20; ++port) {
      addresses.push_back(name + ":" + std::to_string(port));
      zone.listeners.push_back(
          zone.host.listen(addresses.back(), [&zone](std::unique_ptr<Connection> accepted) {
            accepted->set_handlers({[](const Frame&) {}, [](const std::string&) {}});
            accepted->send(WatchAccepted{});
            zone.connections.push_back(std::move(accepted));
          }));
    }
    zone.heartbeat_timer.emplace(zone.host, default_timing.heartbeat_interval, [&zone] {
      for (const auto& connection : zone.connections) connection->send(Heartbeat{});
    });
  }

  /// Returns the time until the last client has been accepted again.
  Duration cut_off_first_zone(size_t client_count) {
    for (int count = 0; count < 3; ++count) add_zone();
    for (size_t index = 0; index < client_count; ++index) {
      clients.emplace_back(
          client_host, addresses,
          ReconnectingConnection::Handlers{
              .on_open = [this](ServerConnection&, uint8_t) { ++attempt_count; },
              .on_frame =
                  [this, index](const Frame&) {
                    clients[index].mark_accepted();
                    ++acceptance_count;
                  },
              .on_loss = [this, index](const Error& cause, bool) { clients[index].retry_connection(cause); }},
          GetParam());
    }
    simulation.run_for(3s);
    EXPECT_EQ(std::exchange(acceptance_count, 0), client_count);
    const Duration cut_time = simulation.get_time();
    simulation.get_network().partition(client_host, zones.front().host);
    EXPECT_TRUE(simulation.run_until([&] { return acceptance_count >= client_count; }, 20s));
    return simulation.get_time() - cut_time;
  }

  Simulation simulation{5};
  SimulatedRuntime& client_host = simulation.add_host("clients");
  std::deque<Zone> zones;
  std::vector<std::string> addresses;
  std::deque<ReconnectingConnection> clients;
  size_t acceptance_count = 0;
  size_t attempt_count = 0;
};
INSTANTIATE_TEST_SUITE_P(, ZoneCutTest,
                         testing::Values(ReconnectingConnection::ClientKind::publisher,
                                         ReconnectingConnection::ClientKind::viewer));

TEST_P(ZoneCutTest, LastOfManyClientsFindsAnotherZoneSoonWithOneConnection) {
  constexpr size_t client_count = 2000;
  EXPECT_LT(cut_off_first_zone(client_count) / 1ms, 600);
  EXPECT_EQ(zones[1].connections.size() + zones[2].connections.size(), client_count);
}

TEST_P(ZoneCutTest, ClientWithACongestedLinkSoonStopsReplacingItsAttempts) {
  cut_off_first_zone(1);
  simulation.run_for(1min);
  attempt_count = 0;
  for (int count = 0; count < 5; ++count) {
    for (const Zone& zone : zones) simulation.get_network().partition(client_host, zone.host);
    simulation.run_for(380ms);
    simulation.get_network().heal_partitions();
    simulation.run_for(300ms);
  }
  // Eight replacements, and up to two hedges in each silence.
  EXPECT_LE(attempt_count, 8 + 5 * 2);
}

TEST_P(ZoneCutTest, DistantClientAbandonsNoConnectionThatIsOnItsWay) {
  NetworkOptions& options = simulation.get_network().get_options();
  options.min_delay = options.max_delay = 35ms;
  constexpr size_t client_count = 20;
  cut_off_first_zone(client_count);
  EXPECT_EQ(zones[1].connections.size() + zones[2].connections.size(), client_count);
}

}  // namespace
}  // namespace tracksplit
