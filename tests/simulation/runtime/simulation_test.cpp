#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

/// A client that is connected to a server that counts its frames.
struct ConnectedHosts {
  explicit ConnectedHosts(uint64_t seed = 1, const HostOptions& server_options = {})
      : simulation(seed), server(simulation.add_host("server", server_options)) {
    client_connection->set_handlers({.on_close = [this](const std::string&) { is_client_closed = true; }});
    simulation.run_for(10ms);
  }
  void send_and_run(Duration duration) {
    client_connection->send(Heartbeat{});
    simulation.run_for(duration);
  }

  Simulation simulation;
  SimulatedRuntime& server;
  SimulatedRuntime& client = simulation.add_host("client");
  int frame_count = 0;
  bool is_client_closed = false;
  std::unique_ptr<Connection> server_connection;
  std::unique_ptr<Listener> listener =
      server.listen("server:1", [this](std::unique_ptr<Connection> accepted) {
        server_connection = std::move(accepted);
        server_connection->set_handlers({.on_frame = [this](const Frame&) { ++frame_count; }});
      });
  std::unique_ptr<Connection> client_connection = client.connect("server:1");
};

TEST(SimulationTest, PartitionDelaysDataWithoutLoss) {
  ConnectedHosts hosts;
  hosts.simulation.get_network().block(hosts.client, hosts.server);
  hosts.send_and_run(1s);
  EXPECT_EQ(hosts.frame_count, 0);
  hosts.simulation.get_network().heal_partitions();
  hosts.send_and_run(1s);
  EXPECT_EQ(hosts.frame_count, 2);
}

TEST(SimulationTest, BandwidthDelaysALargeMessageButNotAnotherConnection) {
  ConnectedHosts hosts;
  const auto first_server_connection = std::move(hosts.server_connection);
  const auto second_connection = hosts.client.connect("server:1");
  hosts.simulation.get_network().get_options().bytes_per_second = 100'000;
  hosts.client_connection->send(PublishUnit{{.payload = Bytes::copy_from(std::string(100'000, 'x'))}});
  hosts.simulation.run_for(100ms);
  second_connection->send(Heartbeat{});
  hosts.simulation.run_for(10ms);
  EXPECT_EQ(hosts.frame_count, 1);
  hosts.simulation.run_for(880ms);
  EXPECT_EQ(hosts.frame_count, 1);
  hosts.simulation.run_for(20ms);
  EXPECT_EQ(hosts.frame_count, 2);
}

TEST(SimulationTest, CrashResetsConnections) {
  ConnectedHosts hosts;
  hosts.server.crash();
  hosts.send_and_run(1ms);
  EXPECT_TRUE(hosts.is_client_closed);
  EXPECT_EQ(hosts.frame_count, 0);
}

TEST(SimulationTest, PowerLossIsSilentUntilPowerReturns) {
  ConnectedHosts hosts;
  hosts.server.cut_power();
  hosts.send_and_run(1s);
  EXPECT_FALSE(hosts.is_client_closed);
  hosts.server.restore_power();
  hosts.send_and_run(1s);
  EXPECT_TRUE(hosts.is_client_closed);
}

TEST(SimulationTest, PauseBuffersInputAndStopsObservedTime) {
  ConnectedHosts hosts;
  const Instant start_time = hosts.server.get_observed_time();
  hosts.server.pause();
  hosts.send_and_run(1s);
  EXPECT_EQ(hosts.frame_count, 0);
  hosts.server.resume();
  hosts.simulation.run_for(1ms);
  EXPECT_EQ(hosts.frame_count, 1);
  EXPECT_LT(hosts.server.get_observed_time() - start_time, 50ms);
}

TEST(SimulationTest, PausedTimeCountsPausesOfTheCurrentProcess) {
  ConnectedHosts hosts;
  hosts.send_and_run(1s);
  EXPECT_EQ(hosts.server.get_paused_time(), 0ms);
  hosts.server.pause();
  hosts.send_and_run(300ms);
  hosts.server.resume();
  hosts.simulation.run_for(1s);
  EXPECT_NEAR(hosts.server.get_paused_time() / 1ms, 290, 15);
  hosts.server.crash();
  EXPECT_EQ(hosts.server.get_paused_time(), 0ms);
}

TEST(SimulationTest, StopsBetweenIterationsCountAsUtilization) {
  ConnectedHosts hosts(1, {.cpu_costs = CpuCosts{.received_message = 10us}});
  for (int index = 0; index < 20; ++index) {
    hosts.server.pause();
    hosts.send_and_run(90ms);
    hosts.server.resume();
    hosts.send_and_run(10ms);
  }
  EXPECT_NEAR(hosts.server.get_utilization(), 0.9, 0.05);
  EXPECT_GT(hosts.server.get_lag(), 20ms);
}

TEST(SimulationTest, QuotaLimitsTheMessageRateAndShowsAsStarvation) {
  ConnectedHosts hosts(1, {.cpu_costs = CpuCosts{.received_message = 100us}});
  hosts.server.set_cpu_quota(CpuQuota{.core_count = 0.05});
  const Error message{.message = std::string(8192, 'x')};
  for (int index = 0; index < 2000; ++index) {
    hosts.client_connection->send(message);
    hosts.simulation.run_for(1ms);
  }
  EXPECT_NEAR(hosts.frame_count, 1000, 130);
  EXPECT_TRUE(hosts.server.is_starved());
  hosts.server.set_cpu_quota(std::nullopt);
  hosts.simulation.run_for(1s);
  EXPECT_EQ(hosts.frame_count, 2000);
  EXPECT_EQ(hosts.server.get_charged_cpu_time(), 200ms);
}

TEST(SimulationTest, PausedReaderBlocksTheSender) {
  ConnectedHosts hosts;
  hosts.server_connection->set_reading_paused(true);
  for (int index = 0; index < 4; ++index)
    hosts.client_connection->send(Error{.message = std::string(1 << 20, 'x')});
  hosts.simulation.run_for(1s);
  EXPECT_GT(hosts.client_connection->get_queued_size(), 2 << 20);
  hosts.server_connection->set_reading_paused(false);
  hosts.simulation.run_for(1s);
  EXPECT_EQ(hosts.frame_count, 4);
}

TEST(SimulationTest, TimersFollowTheDriftingClock) {
  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("host", {.clock_drift_ppm = 250'000});
  const auto timer = host.create_timer([] {});
  timer->start_at(host.now() + 1s);
  ASSERT_TRUE(simulation.run_until([&] { return !timer->is_running(); }, 2s));
  EXPECT_EQ(simulation.get_time(), 800ms);
}

TEST(SimulationTest, TraceDependsOnlyOnTheSeed) {
  const auto compute_trace_hash = [](uint64_t seed) {
    ConnectedHosts hosts(seed);
    hosts.send_and_run(1s);
    return hosts.simulation.get_network().get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1), compute_trace_hash(1));
  EXPECT_NE(compute_trace_hash(1), compute_trace_hash(2));
}

}  // namespace
}  // namespace tracksplit
