#include "channel/replication/replicator.h"

#include <gtest/gtest.h>

#include <deque>

namespace tracksplit {
namespace {

constexpr NodeId leader{1};
constexpr NodeId lagging_voter{2};
constexpr NodeId current_voter{3};
constexpr NodeId learner{4};
constexpr size_t channel_count = 5;
constexpr LogIndex last_index{1000};

/// Follower rounds count from 1 in the order of the membership.
constexpr uint32_t get_first_round(NodeId follower) { return to_integer(follower) - to_integer(leader); }

/// What a peer that acknowledges nothing has received.
struct SilentFollower {
  bool is_up = true;
  size_t chunk_count = 0;
  bool is_needed = false;
};

/// One merger leads `channel_count` channels, in each of which a voter and a learner have an empty log.
class ReplicatorTest : public testing::Test {
 protected:
  ReplicatorTest() {
    const Membership membership{.voters = {leader, lagging_voter, current_voter}, .learners = {learner}};
    for (size_t index = 1; index <= channel_count; ++index) {
      ReplicaLog& log = logs.emplace_back(
          StoredReplica{.channel = ChannelId{index}, .state = {.base = {.membership = membership}}});
      log.append({Term{1}, TermStartRecord{}});
      while (log.get_last_index() < last_index) log.append({Term{1}, EndRecord{}});
      Replicator& replicator = replicators.emplace_back(environment, log, placement);
      replicator.handle_reply(current_voter, {.round = get_first_round(current_voter),
                                              .status = AppendStatus::synced,
                                              .position = {.index = last_index}});
      for (const NodeId node : {lagging_voter, learner}) {
        replicator.handle_reply(node, {.round = get_first_round(node), .status = AppendStatus::mismatch});
      }
    }
  }

  void tick_replicators() {
    for (Replicator& replicator : replicators) replicator.handle_tick();
    for (const LogRead& read : environment.effects.reads) ++followers[read.peer].chunk_count;
    for (const auto& [peer, message] : environment.effects.messages)
      followers[peer].is_needed = std::get<Append>(message).is_receiver_needed;
  }

  ReplicaEnvironment environment{.self = leader, .get_peer_state = [this](NodeId node) {
                                   return PeerState{.is_up = followers[node].is_up};
                                 }};
  std::map<NodeId, SilentFollower> followers;
  std::deque<ReplicaLog> logs;
  Placement placement;
  std::deque<Replicator> replicators;
};

TEST_F(ReplicatorTest, RepairsTwoChannelsPerPeerWhileTheyCanCommit) {
  tick_replicators();
  EXPECT_EQ(followers.at(lagging_voter).chunk_count, 2);
  EXPECT_EQ(followers.at(learner).chunk_count, 2);
}

TEST_F(ReplicatorTest, TellsTheOnlyCurrentFollowerThatItIsNeeded) {
  environment.now += 300ms;
  tick_replicators();
  EXPECT_TRUE(followers.at(current_voter).is_needed);
  EXPECT_FALSE(followers.at(lagging_voter).is_needed);
  EXPECT_FALSE(followers.at(learner).is_needed);
}

TEST_F(ReplicatorTest, VoterThatTheQuorumNeedsDoesNotWaitForOtherRepairs) {
  followers[current_voter].is_up = false;
  tick_replicators();
  EXPECT_EQ(followers.at(lagging_voter).chunk_count, channel_count);
  EXPECT_EQ(followers.at(learner).chunk_count, 2);
}

}  // namespace
}  // namespace tracksplit
