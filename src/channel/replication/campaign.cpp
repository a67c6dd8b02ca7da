#include "channel/replication/campaign.h"

#include "channel/replication/quorum.h"

namespace tracksplit {

Campaign::Campaign(ReplicaEnvironment& environment, ReplicaLog& log, Kind kind)
    : environment_(environment), log_(log), kind_(kind), term_(log.get_state().term + 1) {
  if (kind == Kind::election) log.set_term(term_, environment.self);
  for (const NodeId voter : list_voters(log.get_membership())) {
    if (voter != environment.self) send_request(voter);
  }
}

void Campaign::send_request(NodeId peer) {
  environment_.send(peer,
                    VoteRequest{log_.get_channel(), term_, kind_ == Kind::pre_vote, log_.get_last_entry()});
}

void Campaign::repeat_request_once(NodeId peer) {
  if (!std::exchange(has_repeated_request_, true)) send_request(peer);
}

void Campaign::handle_grant(NodeId peer, const VoteReply& reply) {
  if (reply.term == term_ && reply.is_pre_vote == (kind_ == Kind::pre_vote)) votes_.push_back(peer);
}

bool Campaign::is_won() const {
  const bool has_own_vote = kind_ == Kind::pre_vote || log_.is_state_synced();
  return environment_.is_quorum(log_.get_membership(), [&](NodeId node) {
    return node == environment_.self ? has_own_vote : contains_node(votes_, node);
  });
}

// The exception for a demoted voter prevents a deadlock:
//   1. The leader ends a joint membership that replaces voter C. Only C stores that entry, and the leader
//   fails.
//   2. C is no voter in its own log, so it cannot campaign.
//   3. The others still have the joint membership, so they need C's vote, but their logs are shorter than
//   C's.
// C may grant it: the candidate also needs a majority of the new voters, which hold every later commit.
bool is_candidate_current(const ReplicaLog& log, NodeId voter, EntryId last_entry) {
  if (last_entry >= log.get_last_entry()) return true;
  const LogOutline& outline = log.get_outline();
  const LogIndex index = outline.get_membership_index();
  const bool is_demoted = index > log.get_base_index() && !is_voter(log.get_membership(), voter) &&
                          is_voter(outline.get_membership_at(index - 1), voter);
  return is_demoted && last_entry >= outline.get_commit_before_membership();
}

uint64_t compute_candidate_rank(ChannelId channel, NodeId node) {
  const uint64_t mixed = (to_integer(channel) * 0x9E3779B97F4A7C15U) ^ to_integer(node);
  return (mixed ^ (mixed >> 32U)) * 0xD6E8FEB86659FD93U;
}

}  // namespace tracksplit
