#include "channel/replication/recovery.h"

#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// A rolled-back voter may have voted in a term that only a lost member knows, so it skips this many terms.
constexpr uint32_t recovery_term_step = 256;

}  // namespace

std::optional<EntryId> merge_fetched_entries(const ReplicaEnvironment& environment, ReplicaLog& log,
                                             RecoveryEntries message) {
  // Merging may truncate the local log. That is safe only if the sender's log is more current, because it
  // then holds every committed entry.
  if (message.last_entry <= log.get_last_entry() || message.suffix.entries.count == 0 ||
      environment.is_store_congested)
    return std::nullopt;
  const EntryId previous = message.suffix.previous;
  const EntryId last_received{decode_entries(message.suffix.entries).back().term,
                              previous.index + message.suffix.entries.count};
  if (!log.merge_suffix(std::move(message.suffix), get_generation_number(message.last_entry.term)))
    return log.find_possible_match(previous);
  log.advance_commit_index(log.get_recorded_commit_index());
  return last_received;
}

Recovery::Recovery(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
    : environment_(environment), log_(log), placement_(placement) {
  start_round();
}

void Recovery::start_round() {
  nonce_ = environment_.generate_random();
  is_round_open_ = true;
  answers_.clear();
  next_query_time_ = {};
}

void Recovery::handle_tick(bool has_leader) {
  const Instant now = environment_.now;
  if (has_leader && !is_unverifiable_) last_progress_time_ = now;
  // Without progress, a new round starts: the peer that reported the required entry may have crashed before
  // syncing it, or a later membership may omit the lost voter.
  if (!is_round_open_ && now - last_progress_time_ > environment_.timing.get_stall_timeout()) start_round();

  if (is_round_open_ && now >= next_query_time_) {
    next_query_time_ = now + 2 * environment_.timing.get_probe_interval();
    for (const NodeId peer : list_possible_holders(get_most_current_membership(), placement_)) {
      if (peer != environment_.self) repeat_query(peer);
    }
  }
  // The fetch continues during a reopened round, which may never complete because a member has failed.
  if (!has_adopted_term() || has_required_entry() || has_leader || now < next_fetch_time_) return;
  send_fetch(log_.get_last_entry());
}

void Recovery::repeat_query(NodeId peer) {
  if (!is_round_open_) return;
  const auto found = answers_.find(peer);
  if (found == answers_.end()) environment_.send(peer, RecoveryQuery{log_.get_channel(), nonce_});
}

std::optional<Term> Recovery::handle_answer(NodeId peer, const RecoveryAnswer& answer) {
  if (!is_round_open_ || answer.nonce != nonce_) return std::nullopt;
  answers_[peer] = answer;
  return evaluate_answers();
}

NodeId Recovery::find_most_current_peer() const {
  const auto get_rank = [](EntryId last_entry, const Membership& membership) {
    return std::pair(last_entry, !membership.voters.empty());
  };
  NodeId best_peer = NodeId::none;
  auto best_rank = get_rank(log_.get_last_entry(), log_.get_membership());
  for (const auto& [peer, answer] : answers_) {
    if (const auto rank = get_rank(answer.last_entry, answer.membership); rank > best_rank) {
      best_peer = peer;
      best_rank = rank;
    }
  }
  return best_peer;
}

const Membership& Recovery::get_most_current_membership() const {
  const NodeId peer = find_most_current_peer();
  return peer == NodeId::none ? log_.get_membership() : answers_.at(peer).membership;
}

bool Recovery::has_all_answers(const Membership& membership) const {
  const auto is_settled = [&](NodeId node) {
    return node == environment_.self || answers_.contains(node) || environment_.is_lost(node);
  };
  const auto get_created_version = [&](NodeId node) {
    if (node == environment_.self) return log_.get_state().created_placement_version;
    return answers_.contains(node) ? answers_.at(node).created_placement_version : 0;
  };
  const std::vector<NodeId> members = list_members(membership);
  if (!std::ranges::all_of(members, is_settled)) return false;

  // `membership` may be obsolete although all its members agree:
  //   1. The log replaces member C by D, while member B lags.
  //   2. This replica is rolled back to before that change.
  //   3. C is lost, or deletes its replica and creates an empty one, so no member of `membership` knows D.
  // The nodes in the directory must then answer too, and the directory must be as recent as step 3.
  const bool may_be_obsolete = std::ranges::any_of(members, [&](NodeId node) {
    return environment_.is_lost(node) || get_created_version(node) > membership.placement_version;
  });
  return !may_be_obsolete ||
         std::ranges::all_of(list_possible_holders(membership, placement_), [&](NodeId node) {
           return is_settled(node) && get_created_version(node) <= placement_.version;
         });
}

std::optional<Term> Recovery::evaluate_answers() {
  const Membership& membership = get_most_current_membership();
  if (!is_round_open_ || membership.voters.empty()) return std::nullopt;

  // Answers from before a loss do not count:
  //   1. B answers.
  //   2. Leader C commits more entries with B, and is then declared lost without having answered.
  //   3. This replica would vote with a log that lacks those entries.
  const auto is_missing = [&](NodeId node) { return environment_.is_lost(node) && !answers_.contains(node); };
  bool has_lost_member = false;
  bool has_new_loss = false;
  for (const NodeId node : list_members(membership)) {
    if (!is_missing(node)) continue;
    has_lost_member = true;
    has_new_loss |= lost_members_.insert(node).second;
  }
  if (has_new_loss) {
    has_skipped_terms_ = false;
    start_round();
    return std::nullopt;
  }

  // A voter needs the answer of every member: only the candidate may know of a vote that a rollback has
  // erased, and that candidate can be a learner in the other logs. A learner needs only one recovered peer in
  // every possible quorum.
  const auto is_unknown = [&](NodeId node) {
    return !answers_.contains(node) || !answers_.at(node).is_recovered;
  };
  Term term = log_.get_state().term;
  EntryId last_entry = log_.get_last_entry();
  for (const auto& [peer, answer] : answers_) {
    term = std::max(term, answer.term);
    last_entry = std::max(last_entry, answer.last_entry);
  }
  // The members of an earlier generation do not know what this replica has done in a later one.
  const bool is_membership_obsolete = get_generation_number(last_entry.term) < get_generation_number(term);
  if (is_membership_obsolete ||
      (!has_all_answers(membership) &&
       (is_voter(membership, environment_.self) || is_majority(membership.voters, is_unknown) ||
        is_majority(membership.outgoing_voters, is_unknown)))) {
    // Queries again: a peer may have recovered, or removed the unreachable node from its membership.
    if (environment_.now - last_progress_time_ > environment_.timing.get_heartbeat_interval()) {
      last_progress_time_ = environment_.now;
      for (const auto& [peer, answer] : answers_)
        environment_.send(peer, RecoveryQuery{log_.get_channel(), nonce_});
    }
    return std::nullopt;
  }

  is_round_open_ = false;
  last_progress_time_ = environment_.now;
  // A learner delays its first fetch, because a leader is probably about to send it the same entries.
  next_fetch_time_ =
      environment_.now +
      (is_voter(membership, environment_.self) ? 0us : environment_.timing.get_reply_timeout());
  source_ = find_most_current_peer();
  required_entry_ = last_entry;
  other_sources_.clear();
  for (const auto& [peer, answer] : answers_) {
    if (answer.is_recovered && is_voter(membership, peer)) other_sources_.push_back(peer);
  }
  const bool has_vote = is_voter(membership, environment_.self);
  const auto may_lack_entries = [&](NodeId node) { return node == environment_.self || is_missing(node); };
  is_unverifiable_ = has_vote && (is_majority(membership.voters, may_lack_entries) ||
                                  is_majority(membership.outgoing_voters, may_lack_entries));
  const bool skips_terms = has_vote && has_lost_member && !std::exchange(has_skipped_terms_, true);
  return skips_terms ? term + recovery_term_step : term;
}

void Recovery::send_fetch(EntryId position) {
  next_fetch_time_ = environment_.now + environment_.timing.get_reply_timeout();
  environment_.send(choose_fetch_peer(), RecoveryFetch{log_.get_channel(), nonce_, position});
}

// The source is usually the leader. If it has failed since it answered, its other follower has most likely
// received the required entry, whereas a new round would have to wait for the failed node.
NodeId Recovery::choose_fetch_peer() {
  if (environment_.is_up(source_)) return source_;
  for (const NodeId peer : other_sources_) {
    if (environment_.is_up(peer)) return peer;
  }
  return source_;
}

void Recovery::handle_entries(RecoveryEntries message) {
  if (!has_adopted_term() || message.nonce != nonce_) return;
  const std::optional<EntryId> position = merge_fetched_entries(environment_, log_, std::move(message));
  if (!position) return;
  last_progress_time_ = environment_.now;
  if (!has_required_entry()) send_fetch(*position);
}

}  // namespace tracksplit
