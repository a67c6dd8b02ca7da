#include <gtest/gtest.h>

#include "adapters/links/link_pool.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// One node has a link to each of nine peers.
class CongestionTest : public testing::Test {
 protected:
  CongestionTest() {
    for (uint64_t number = 2; number <= 10; ++number) {
      SimulatedRuntime& peer_host = simulation.add_host("peer" + std::to_string(number));
      peer_hosts.push_back(&peer_host);
      LinkPool& peer =
          peers.emplace_back(peer_host, Hello{NodeId{number}, Role::video_processor}, LinkPool::Handlers{});
      links.push_back(&pool.dial_peer(NodeId{number}, peer.listen(peer_host.get_name() + ":1")));
    }
    simulation.run_for(1s);
  }

  void pause_peer(size_t index, Duration duration) {
    peer_hosts[index]->pause();
    simulation.run_for(duration);
    peer_hosts[index]->resume();
    simulation.run_for(100ms);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("node");
  int suspicion_count = 0;
  int loss_count = 0;
  LinkPool pool{
      host,
      {NodeId{1}, Role::merger},
      {.on_down = [this](Link&, LinkLoss) { ++loss_count; },
       .on_suspicion_change = [this](const Link& link) { suspicion_count += link.is_suspected() ? 1 : 0; }}};
  std::vector<SimulatedRuntime*> peer_hosts;
  std::deque<LinkPool> peers;
  std::vector<Link*> links;
};

TEST_F(CongestionTest, NetworkDelayFollowsTheQueueOfTheOwnInterface) {
  EXPECT_LT(pool.get_network_delay(), 1ms);
  host.set_interface_limits({.bytes_per_second = 1'000'000});
  // Each of the four connections keeps 64 KiB in the queue, and all need 4 s. The first late echo, within 2
  // s, starts the probes.
  for (Link* link : std::span(links).first(4)) link->send(StatusReply{std::string(1'000'000, 'x')});
  simulation.run_for(3s);
  EXPECT_GT(pool.get_network_delay(), 40ms);
  EXPECT_GT(links.back()->get_jitter(), 80ms);
  simulation.run_for(2s);
  EXPECT_LT(pool.get_network_delay(), 1ms);
  EXPECT_EQ(loss_count, 0);
}

TEST_F(CongestionTest, SilentThirdOfThePeersIsNoCongestionAndFailsOnTime) {
  for (SimulatedRuntime* peer_host : std::span(peer_hosts).first(3)) peer_host->pause();
  EXPECT_FALSE(simulation.run_until([this] { return pool.get_network_delay() > 1ms; }, 260ms));
  EXPECT_EQ(suspicion_count, 3);
  EXPECT_EQ(loss_count, 3);
}

TEST_F(CongestionTest, StallsOfSeveralPeersDelayTheSuspicionOfAnotherButNotItsFailure) {
  for (size_t index = 0; index < 3; ++index) pause_peer(index, 180ms);
  EXPECT_EQ(suspicion_count, 3);
  pause_peer(3, 130ms);
  EXPECT_EQ(suspicion_count, 3);
  peer_hosts[4]->pause();
  simulation.run_for(260ms);
  EXPECT_EQ(loss_count, 1);
}

TEST_F(CongestionTest, StallsOfOnePeerDoNotDelayTheSuspicionOfAnother) {
  for (int count = 0; count < 5; ++count) pause_peer(0, 180ms);
  peer_hosts[1]->pause();
  simulation.run_for(80ms);
  EXPECT_TRUE(links[1]->is_suspected());
}

}  // namespace
}  // namespace tracksplit
