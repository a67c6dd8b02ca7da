#include "client/reconnecting_connection.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tracksplit
