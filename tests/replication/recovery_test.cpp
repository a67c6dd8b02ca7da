#include "replication/recovery.h"

#include <gtest/gtest.h>

#include "processor/self_directory.h"
#include "simulation/simulated_log_store.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

constexpr ChannelId channel{1};
constexpr NodeId self{1};
constexpr NodeId lagging_peer{2};
constexpr NodeId other_peer{3};
constexpr NodeId successor{4};

/// A replica that restarts with the founding membership of placement version 1.
struct RestartedReplica {
  RestartedReplica() { placement = {.version = 1, .replicas = founding_membership.voters}; }

  const Membership founding_membership{.voters = {self, lagging_peer, other_peer}, .placement_version = 1};
  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("merger");
  SimulatedDisk disk;
  SimulatedLogStore store{host, disk};
  SelfDirectory directory;
  LinkPool links{host, {self, Role::merger}, {.on_up = [](Link&) {}, .on_down = [](Link&, LinkLoss) {}}};
  PeerTable peers{host, links, directory};
  ReplicaContext context{host, store, peers, self};
  ReplicaLog log{store, ReplicaLog::create(
                            store, channel, {},
                            {.base = {.membership = founding_membership}, .created_placement_version = 1})};
  Placement placement;
};

class RecoveryTest : public testing::Test, protected RestartedReplica {
 protected:
  std::optional<Term> answer(NodeId peer, RecoveryAnswer message) {
    message.nonce = nonce;
    return recovery.handle_answer(peer, message);
  }

  /// An identical simulation draws the same numbers.
  RestartedReplica twin;
  uint64_t nonce = twin.host.generate_random();
  Recovery recovery{context, log, placement};
  const RecoveryAnswer founder_answer{.term = 3,
                                      .is_recovered = true,
                                      .last_entry = {3, 500},
                                      .membership = founding_membership,
                                      .created_placement_version = 1};
};

TEST_F(RecoveryTest, VoterAdoptsTheHighestTermOnceAllMembersHaveAnswered) {
  EXPECT_EQ(answer(lagging_peer, founder_answer), std::nullopt);
  EXPECT_EQ(answer(other_peer, founder_answer), 3);
  EXPECT_FALSE(recovery.is_complete());
}

TEST_F(RecoveryTest, FetchesFromTheOtherVoterOnceTheMostCurrentOneHasFailed) {
  size_t fetch_count = 0;
  const auto count_fetch = [&](Link&, const Frame& frame) {
    dispatch_frame<RecoveryFetch>(frame, [&](const RecoveryFetch&) { ++fetch_count; });
  };
  LinkPool peer_links(simulation.add_host("peer"), {lagging_peer, Role::merger},
                      {.on_frame = count_fetch, .on_up = [](Link&) {}, .on_down = [](Link&, LinkLoss) {}});
  directory.start({.id = lagging_peer, .peer_address = peer_links.listen("peer:1")}, {});
  peers.get_link(lagging_peer);
  simulation.run_for(100ms);

  RecoveryAnswer lagging_answer = founder_answer;
  lagging_answer.last_entry = {3, 499};
  answer(lagging_peer, lagging_answer);
  ASSERT_EQ(answer(other_peer, founder_answer), 3);
  recovery.tick(false);
  simulation.run_for(100ms);
  EXPECT_EQ(fetch_count, 1);

  // The stall starts another round, which other_peer never answers.
  simulation.run_for(1s);
  recovery.tick(false);
  simulation.run_for(100ms);
  EXPECT_EQ(fetch_count, 2);
}

// Before its loss, other_peer may have won a term with a vote that this replica has forgotten, and committed
// entries with lagging_peer.
TEST_F(RecoveryTest, LossOfAMemberNeedsNewAnswersAndSkipsTerms) {
  EXPECT_EQ(answer(lagging_peer, founder_answer), std::nullopt);
  directory.start({.id = other_peer, .state = NodeState::lost}, {});
  EXPECT_EQ(recovery.evaluate_answers(), std::nullopt);
  EXPECT_EQ(answer(lagging_peer, founder_answer), std::nullopt);
  nonce = twin.host.generate_random();
  EXPECT_EQ(answer(lagging_peer, founder_answer), 259);
}

// 1. The group replaces other_peer by successor, while lagging_peer receives nothing.
// 2. The coordinator places the channel on other_peer again, which creates an empty replica.
// 3. This replica is rolled back, so no founding member knows of the change.
TEST_F(RecoveryTest, RecreatedMemberCannotVouchForAnObsoleteMembership) {
  EXPECT_EQ(answer(lagging_peer, founder_answer), std::nullopt);
  EXPECT_EQ(answer(other_peer, {.created_placement_version = 4}), std::nullopt);

  placement = {.version = 4, .replicas = founding_membership.voters, .retiring = {successor}};
  EXPECT_EQ(recovery.evaluate_answers(), std::nullopt);
  EXPECT_EQ(
      answer(successor, {.term = 5,
                         .is_recovered = true,
                         .last_entry = {5, 1000},
                         .membership = {.voters = {self, lagging_peer, successor}, .placement_version = 3},
                         .created_placement_version = 2}),
      5);
}

}  // namespace
}  // namespace tracksplit
