#include <gmock/gmock.h>

#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

struct DataNode {
  DataNode(Simulation& simulation, const std::string& name, NodeId id)
      : host(simulation.add_host(name)),
        pool(host, {.node = id, .role = Role::merger}, {.on_suspicion_change = [this](const Link& link) {
               suspicion_count += link.is_suspected() ? 1 : 0;
             }}) {
    pool.listen(name + ":1");
  }

  SimulatedRuntime& host;
  int suspicion_count = 0;
  LinkPool pool;
};

/// `dialer` has a busy link to `leader` and an idle one to `follower`.
class IdleLinkTest : public testing::Test {
 protected:
  IdleLinkTest() { simulation.run_for(6s); }

  int count_idle_link_frames(Duration duration) {
    const auto count = std::make_shared<int>();
    simulation.get_network().add_frame_observer(
        [this, count](const auto& sender, const auto& receiver, const Frame&) {
          *count += &sender == &follower.host || &receiver == &follower.host ? 1 : 0;
        });
    simulation.run_for(duration);
    return *count;
  }

  Simulation simulation;
  DataNode dialer{simulation, "dialer", NodeId{1}};
  DataNode leader{simulation, "leader", NodeId{2}};
  DataNode follower{simulation, "follower", NodeId{3}};
  Link& busy_link = dialer.pool.dial_peer(NodeId{2}, "leader:1");
  Link& idle_link = dialer.pool.dial_peer(NodeId{3}, "follower:1");
  PeriodicTimer work_timer{dialer.host, 33ms, [this] { busy_link.send(WatchLeader{}); }};
};

TEST_F(IdleLinkTest, CarriesFewFramesWithoutASuspicion) {
  EXPECT_LT(count_idle_link_frames(10s), 60) << "a busy link carries 400 heartbeats";
  EXPECT_EQ(dialer.suspicion_count + leader.suspicion_count + follower.suspicion_count, 0);
}

TEST_F(IdleLinkTest, StaysIdleDuringPeriodicReports) {
  const PeriodicTimer timer(dialer.host, 500ms, [this] { idle_link.send(IngestClock{}); });
  EXPECT_LT(count_idle_link_frames(10s), 70);
}

TEST_F(IdleLinkTest, OccasionalWorkCausesNoSuspicion) {
  for (Duration interval = 3900ms; interval < 4700ms; interval += 7ms) {
    idle_link.send(WatchLeader{});
    simulation.run_for(interval);
  }
  EXPECT_EQ(dialer.suspicion_count + follower.suspicion_count, 0);
}

TEST_F(IdleLinkTest, DetectsAFailureWithinOneSecond) {
  follower.host.pause();
  simulation.run_for(760ms);
  EXPECT_FALSE(idle_link.is_up());
  EXPECT_TRUE(busy_link.is_responsive());
}

TEST_F(IdleLinkTest, UnansweredWorkHasTheShortTimeouts) {
  follower.host.pause();
  idle_link.send(WatchLeader{});
  simulation.run_for(55ms);
  EXPECT_TRUE(idle_link.is_suspected());
  simulation.run_for(195ms);
  EXPECT_FALSE(idle_link.is_up());
}

TEST_F(IdleLinkTest, WorkRestoresTheShortTimeoutsAtBothEnds) {
  idle_link.send(WatchLeader{});
  simulation.run_for(3s);
  simulation.get_network().partition(dialer.host, follower.host);
  simulation.run_for(75ms);
  EXPECT_EQ(dialer.suspicion_count, 1);
  EXPECT_EQ(follower.suspicion_count, 1);
}

TEST_F(IdleLinkTest, PauseOfBothEndsDoesNotMakeALinkIdle) {
  idle_link.send(WatchLeader{});
  simulation.run_for(10ms);
  for (DataNode* node : {&dialer, &follower}) node->host.pause();
  simulation.run_for(4500ms);
  for (DataNode* node : {&dialer, &follower}) node->host.resume();
  EXPECT_GT(count_idle_link_frames(1s), 36);
}

TEST_F(IdleLinkTest, SilenceOfABusyLinkRevealsASimultaneousFailure) {
  leader.host.pause();
  follower.host.pause();
  simulation.run_for(105ms);
  EXPECT_TRUE(idle_link.is_suspected());
  simulation.run_for(185ms);
  EXPECT_FALSE(idle_link.is_up());
}

TEST_F(IdleLinkTest, ProbeOfAHealthyPeerLeavesItIdle) {
  leader.host.pause();
  EXPECT_LT(count_idle_link_frames(2s), 20);
  EXPECT_EQ(dialer.suspicion_count, 1);
  EXPECT_TRUE(idle_link.is_responsive());
}

}  // namespace
}  // namespace tracksplit
