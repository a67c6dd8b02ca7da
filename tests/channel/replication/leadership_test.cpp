#include "channel/replication/leadership.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

TEST(LeadershipTest, TermStartListsTheOutputsThatWaitForCaptions) {
  constexpr NodeId leader{1};
  ReplicaEnvironment environment{.self = leader, .get_peer_state = [](NodeId) { return PeerState{}; }};
  ReplicaLog log(StoredReplica{.channel = ChannelId{1},
                               .config = {.outputs = {{}, {.waits_for_captions = true}}},
                               .state = {.term = Term{1}, .base = {.membership = {.voters = {leader}}}}});
  const Placement placement{.version = 1, .replicas = {leader}};
  const Leadership leadership(environment, log, placement);
  const auto entries = decode_entries(log.get_cached_suffix(log.get_last_index(), SIZE_MAX).entries);
  EXPECT_THAT(std::get<TermStartRecord>(entries.at(0).record).caption_waiting_outputs,
              testing::ElementsAre(1));
}

}  // namespace
}  // namespace tracksplit
