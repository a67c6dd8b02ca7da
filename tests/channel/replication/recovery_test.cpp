#include "channel/replication/recovery.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr ChannelId channel{1};
constexpr NodeId self{1};
constexpr NodeId lagging_peer{2};
constexpr NodeId other_peer{3};
constexpr NodeId successor{4};

/// A replica that restarts with the founding membership of placement version 1.
struct RestartedReplica {
  RestartedReplica() { placement = {.version = 1, .replicas = initial_membership.voters}; }

  const Membership initial_membership{.voters = {self, lagging_peer, other_peer}, .placement_version = 1};
  std::map<NodeId, PeerState> peers;
  ReplicaEnvironment environment{.self = self, .get_peer_state = [this](NodeId node) { return peers[node]; }};
  ReplicaLog log{{.channel = channel,
                  .state = {.base = {.membership = initial_membership}, .created_placement_version = 1}}};
  Placement placement;
};

class RecoveryTest : public testing::Test, protected RestartedReplica {
 protected:
  std::optional<Term> deliver_answer(NodeId peer, RecoveryAnswer message) {
    message.nonce = nonce;
    return recovery.handle_answer(peer, message);
  }

  /// An identical generator draws the same numbers.
  std::mt19937_64 generate_nonce = environment.generate_random;
  uint64_t nonce = generate_nonce();
  Recovery recovery{environment, log, placement};
  const RecoveryAnswer initial_member_answer{.term = Term{3},
                                             .is_recovered = true,
                                             .last_entry = {Term{3}, LogIndex{500}},
                                             .membership = initial_membership,
                                             .created_placement_version = 1};
};

TEST_F(RecoveryTest, VoterAdoptsTheHighestTermOnceAllMembersHaveAnswered) {
  EXPECT_EQ(deliver_answer(lagging_peer, initial_member_answer), std::nullopt);
  EXPECT_EQ(deliver_answer(other_peer, initial_member_answer), Term{3});
  EXPECT_FALSE(recovery.is_complete());
}

TEST_F(RecoveryTest, FetchesFromTheOtherVoterOnceTheMostCurrentOneHasFailed) {
  const auto count_fetches = [&] {
    return std::ranges::count_if(environment.effects.messages, [](const auto& item) {
      return item.first == lagging_peer && std::holds_alternative<RecoveryFetch>(item.second);
    });
  };
  peers[lagging_peer].is_up = true;

  RecoveryAnswer lagging_answer = initial_member_answer;
  lagging_answer.last_entry = {Term{3}, LogIndex{499}};
  deliver_answer(lagging_peer, lagging_answer);
  ASSERT_EQ(deliver_answer(other_peer, initial_member_answer), Term{3});
  recovery.handle_tick(false);
  EXPECT_EQ(count_fetches(), 1);

  // The stall starts another round, which other_peer never answers.
  environment.now += 1100ms;
  recovery.handle_tick(false);
  EXPECT_EQ(count_fetches(), 2);
}

// Before its loss, other_peer may have won a term with a vote that this replica has forgotten, and committed
// entries with lagging_peer.
TEST_F(RecoveryTest, LossOfAMemberNeedsNewAnswersAndSkipsTerms) {
  EXPECT_EQ(deliver_answer(lagging_peer, initial_member_answer), std::nullopt);
  peers[other_peer].is_lost = true;
  EXPECT_EQ(recovery.evaluate_answers(), std::nullopt);
  EXPECT_EQ(deliver_answer(lagging_peer, initial_member_answer), std::nullopt);
  nonce = generate_nonce();
  EXPECT_EQ(deliver_answer(lagging_peer, initial_member_answer), Term{259});
}

// 1. The group replaces other_peer by successor, while lagging_peer receives nothing.
// 2. The coordinator places the channel on other_peer again, which creates an empty replica.
// 3. This replica is rolled back, so no founding member knows of the change.
TEST_F(RecoveryTest, RecreatedMemberCannotConfirmAnObsoleteMembership) {
  EXPECT_EQ(deliver_answer(lagging_peer, initial_member_answer), std::nullopt);
  EXPECT_EQ(deliver_answer(other_peer, {.created_placement_version = 4}), std::nullopt);

  placement = {.version = 4, .replicas = initial_membership.voters, .retiring = {successor}};
  EXPECT_EQ(recovery.evaluate_answers(), std::nullopt);
  EXPECT_EQ(deliver_answer(successor,
                           {.term = Term{5},
                            .is_recovered = true,
                            .last_entry = {Term{5}, LogIndex{1000}},
                            .membership = {.voters = {self, lagging_peer, successor}, .placement_version = 3},
                            .created_placement_version = 2}),
            Term{5});
}

}  // namespace
}  // namespace tracksplit
