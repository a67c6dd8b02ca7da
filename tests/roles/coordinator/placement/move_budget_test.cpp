#include <gmock/gmock.h>

#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Le;

class MoveBudgetTest : public ControlPlaneTest {
 protected:
  static constexpr int channel_count = 400;

  void SetUp() override {
    start_cluster(30);
    ASSERT_TRUE(open_channels(channel_count, StartRetry::enabled).empty());
    simulation_.run_for(20s);
  }

  void kill_zone() {
    for (TestNode* merger : mergers_) {
      if (merger->entry.zone == "zone-1") kill_node(*merger);
    }
  }

  int count_moves(const char* counter, Duration duration) {
    const int previous_count = get_status()["counters"][counter];
    simulation_.run_for(duration);
    return get_status()["counters"][counter].get<int>() - previous_count;
  }

  size_t count_replicas_in_zone() const {
    size_t count = 0;
    for (const TestNode* merger : mergers_)
      count += merger->entry.zone == "zone-1" ? count_replicas(*merger) : 0;
    return count;
  }
};

TEST_F(MoveBudgetTest, TwoFailedMergersAreRepairedAtOnce) {
  kill_node(*mergers_[1]);
  kill_node(*mergers_[4]);
  simulation_.run_for(1500ms);
  EXPECT_EQ(count_replicas(*mergers_[1]) + count_replicas(*mergers_[4]), 0);
}

TEST_F(MoveBudgetTest, ZoneThatFailsWithTheCoordinatorIsRepairedGraduallyAndCompletely) {
  kill_zone();
  kill_coordinator(get_leader());
  // The zone may return for 30 s, and not only for the 5 s of other outages.
  simulation_.run_for(25s + 8s);
  EXPECT_EQ(count_replicas_in_zone(), channel_count);
  EXPECT_THAT(count_moves("replica_move_count", 10s), AllOf(Gt(30), Le(70)));
  simulation_.run_for(70s);
  EXPECT_EQ(count_replicas_in_zone(), 0);
}

TEST_F(MoveBudgetTest, ReturningZoneGetsItsLeadershipsGradually) {
  kill_zone();
  simulation_.run_for(25s);
  for (TestNode* merger : mergers_) {
    if (!merger->directory) start_node(*merger);
    // The others must not be repaired at once just because they are only a few.
    simulation_.run_for(100ms);
  }
  const int replica_move_count = get_status()["counters"]["replica_move_count"];
  for (int second = 0; second < 10; ++second) EXPECT_LE(count_moves("leader_move_count", 1s), 36);
  EXPECT_EQ(get_status()["counters"]["replica_move_count"], replica_move_count);
  for (const TestNode* merger : mergers_) EXPECT_THAT(count_leaders(*merger), AllOf(Gt(8), Le(18)));
  for (int second = 0; second < 20; ++second) EXPECT_LE(count_moves("leader_move_count", 1s), 36);
}

TEST_F(MoveBudgetTest, OnlyTheChannelsOfAnOverloadedMergerGetReplicasWhileAZoneIsAwaited) {
  const auto replica_count = static_cast<int>(count_replicas(*mergers_[0]));
  kill_zone();
  EXPECT_EQ(count_moves("replica_move_count", 6s), 0);
  mergers_[0]->load.has_cutoff = true;
  EXPECT_THAT(count_moves("replica_move_count", 8s), AllOf(Gt(replica_count / 2), Le(2 * replica_count)));
}

TEST_F(MoveBudgetTest, MostOfAZoneIsRepairedAfterAShortHold) {
  for (const size_t index : {1, 4, 7, 10, 13, 16}) kill_node(*mergers_[index]);
  EXPECT_EQ(count_moves("replica_move_count", 4s), 0);
  EXPECT_GT(count_moves("replica_move_count", 6s), 0);
}

TEST_F(MoveBudgetTest, ZoneIsNotRepairedOverBusyNetworks) {
  for (TestNode* merger : mergers_) merger->load.network_delay = 15ms;
  kill_zone();
  EXPECT_EQ(count_moves("replica_move_count", 45s), 0);
  for (TestNode* merger : mergers_) merger->load.network_delay = 0ms;
  EXPECT_GT(count_moves("replica_move_count", 15s), 0);
}

TEST_F(MoveBudgetTest, BusyNetworkMovesSomeLeadershipsOnceAndNoReplica) {
  const size_t leader_count = count_leaders(*mergers_[0]);
  output_activity_.excess_lag = 5s;
  mergers_[0]->load.network_delay = 15ms;
  EXPECT_EQ(count_moves("replica_move_count", 5s), 0);
  EXPECT_THAT(count_leaders(*mergers_[0]), AllOf(Gt(leader_count / 2), Le(leader_count - 2)));
  output_activity_.excess_lag = 0s;
  mergers_[0]->load.network_delay = 0ms;
  EXPECT_EQ(count_moves("leader_move_count", 30s), 0);
}

TEST_F(MoveBudgetTest, LateRoundTripsOfAFullLinkDoNotGetItsMergerAvoided) {
  mergers_[0]->load.late_echo_share = mergers_[1]->load.late_echo_share = 0.2F;
  mergers_[0]->load.network_delay = 15ms;
  EXPECT_EQ(count_moves("replica_move_count", 30s), 0);
  EXPECT_FALSE(get_view().find_node(mergers_[0]->entry.id)->is_avoided);
  EXPECT_TRUE(get_view().find_node(mergers_[1]->entry.id)->is_avoided);
}

TEST_F(MoveBudgetTest, LostMergerIsRepairedAtOnceDuringAnOutage) {
  kill_zone();
  simulation_.run_for(2s);
  ASSERT_EQ(execute_request({AdminAction::remove_node, mergers_[1]->entry.name}), AdminOutcome::ok);
  simulation_.run_for(1s);
  EXPECT_EQ(count_replicas(*mergers_[1]), 0);
}

TEST_F(MoveBudgetTest, NothingIsRebalancedWhileChannelsAreLate) {
  output_activity_.excess_lag = 5s;
  simulation_.run_for(2s);
  const TestNode& merger = add_merger(0);
  simulation_.run_for(30s);
  EXPECT_EQ(count_replicas(merger), 0);
  output_activity_.excess_lag = 0s;
  simulation_.run_for(5s);
  EXPECT_GT(count_replicas(merger), 0);
}

}  // namespace
}  // namespace tracksplit
