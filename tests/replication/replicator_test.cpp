#include "replication/replicator.h"

#include <gtest/gtest.h>

#include <deque>

#include "processor/self_directory.h"
#include "simulation/simulated_log_store.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

constexpr NodeId leader{1};
constexpr NodeId lagging_voter{2};
constexpr NodeId current_voter{3};
constexpr NodeId learner{4};
constexpr size_t channel_count = 5;
constexpr LogIndex last_index = 1000;

/// Follower rounds count from 1 in the order of the membership.
constexpr uint32_t get_first_round(NodeId follower) { return to_integer(follower) - to_integer(leader); }

/// A peer that counts the chunks that it receives, and never acknowledges one.
struct SilentFollower {
  SilentFollower(SimulatedRuntime& host, NodeId node)
      : links(host, {node, Role::merger},
              {.on_frame =
                   [this](Link&, const Frame& frame) {
                     dispatch_frame<Append>(frame, [this](const Append& message) {
                       if (message.suffix.entries.count != 0) ++chunk_count;
                       is_needed = message.is_receiver_needed;
                     });
                   },
               .on_up = [](Link&) {},
               .on_down = [](Link&, LinkLoss) {}}),
        address(links.listen(host.get_name() + ":1")) {}

  LinkPool links;
  std::string address;
  size_t chunk_count = 0;
  bool is_needed = false;
};

/// One merger leads `channel_count` channels, in each of which a voter and a learner have an empty log.
class ReplicatorTest : public testing::Test {
 protected:
  ReplicatorTest() {
    for (const NodeId node : {lagging_voter, current_voter, learner}) {
      SimulatedRuntime& follower_host = simulation.add_host("follower-" + std::to_string(to_integer(node)));
      const SilentFollower& follower = followers.try_emplace(node, follower_host, node).first->second;
      directory.start({.id = node, .role = Role::merger, .peer_address = follower.address}, {});
      peers.get_link(node);
    }
    simulation.run_for(100ms);

    const Membership membership{.voters = {leader, lagging_voter, current_voter}, .learners = {learner}};
    for (size_t index = 1; index <= channel_count; ++index) {
      ReplicaLog& log = logs.emplace_back(
          store, ReplicaLog::create(store, ChannelId{index}, {}, {.base = {.membership = membership}}));
      log.append({1, TermStartRecord{}});
      while (log.get_last_index() < last_index) log.append({1, EndRecord{}});
      Replicator& replicator = replicators.emplace_back(context, log, commit_index);
      replicator.handle_reply(current_voter, {.round = get_first_round(current_voter),
                                              .status = AppendStatus::synced,
                                              .position = {.index = last_index}});
      for (const NodeId node : {lagging_voter, learner}) {
        replicator.handle_reply(node, {.round = get_first_round(node), .status = AppendStatus::mismatch});
      }
    }
  }

  void tick_replicators() {
    for (Replicator& replicator : replicators) replicator.tick();
    simulation.run_for(100ms);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("leader");
  SimulatedDisk disk;
  SimulatedLogStore store{host, disk};
  SelfDirectory directory;
  LinkPool links{
      host,
      {leader, Role::merger},
      {.on_frame = [](Link&, const Frame&) {}, .on_up = [](Link&) {}, .on_down = [](Link&, LinkLoss) {}}};
  PeerTable peers{host, links, directory};
  ReplicaContext context{host, store, peers, leader};
  LogIndex commit_index = 0;
  std::map<NodeId, SilentFollower> followers;
  std::deque<ReplicaLog> logs;
  std::deque<Replicator> replicators;
};

TEST_F(ReplicatorTest, RepairsTwoChannelsPerPeerWhileTheyCanCommit) {
  tick_replicators();
  EXPECT_EQ(followers.at(lagging_voter).chunk_count, 2);
  EXPECT_EQ(followers.at(learner).chunk_count, 2);
}

TEST_F(ReplicatorTest, TellsTheOnlyCurrentFollowerThatItIsNeeded) {
  simulation.run_for(300ms);
  tick_replicators();
  EXPECT_TRUE(followers.at(current_voter).is_needed);
  EXPECT_FALSE(followers.at(lagging_voter).is_needed);
  EXPECT_FALSE(followers.at(learner).is_needed);
}

TEST_F(ReplicatorTest, VoterThatTheQuorumNeedsDoesNotWaitForOtherRepairs) {
  followers.erase(current_voter);
  simulation.run_for(100ms);
  tick_replicators();
  EXPECT_EQ(followers.at(lagging_voter).chunk_count, channel_count);
  EXPECT_EQ(followers.at(learner).chunk_count, 2);
}

}  // namespace
}  // namespace tracksplit
