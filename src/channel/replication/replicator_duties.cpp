// Which followers get the entries of a log that has fewer payload copies than voters.

#include "channel/replication/history_deferral.h"
#include "channel/replication/replicator.h"

namespace tracksplit {

// The preferred leader needs the entries in any case. Otherwise the copies belong in different zones and on
// different machines, and the coordinator's order breaks ties.
void Replicator::sort_followers() {
  if (std::exchange(sorted_version_, placement_.version) == placement_.version) return;
  std::ranges::stable_sort(followers_, {}, [this](const Follower& follower) {
    const auto position = std::ranges::find(placement_.replicas, follower.node);
    return std::tuple(position == placement_.replicas.end(), position != placement_.replicas.begin(),
                      follower.shared_domain_count, position);
  });
}

// A substitute covers a shorter failure or a slow holder, without a copy of the history.
bool Replicator::is_healthy(const Follower& follower) const {
  return environment_.now - follower.healthy_time < environment_.timing.get_reply_timeout();
}

bool Replicator::has_all_entries(const Follower& follower) const {
  return follower.mode == Mode::streaming && follower.has_head && follower.is_complete;
}

// When a zone returns, every leader has followers that lack entries, and its own link is the fullest.
void Replicator::update_replacements() {
  const auto is_current_holder = [this](const Follower& follower) {
    return follower.duty == ReplicaDuty::holder && follower.has_head && is_healthy(follower);
  };
  const bool has_holders = std::ranges::count_if(followers_, is_current_holder) + 1 >=
                           static_cast<int64_t>(log_.get_payload_copy_count());
  for (Follower& follower : followers_) {
    if (is_caught_up(follower.node) && follower.can_lead) follower.healthy_time = environment_.now;
    if (!is_healthy(follower)) {
      follower.is_replaced |= has_holders && !is_caught_up(follower.node);
    } else if (follower.is_replaced) {
      const bool is_successor = !placement_.replicas.empty() && placement_.replicas.front() == follower.node;
      follower.is_replaced = !is_successor && !environment_.work_budget.try_restore_holder();
    }
  }
}

void Replicator::assign_duties() {
  if (!log_.has_standbys()) {
    // A recording has raised the number of copies.
    for (Follower& follower : followers_) follower.duty = ReplicaDuty::holder;
    return update_modes();
  }
  sort_followers();
  update_replacements();
  const size_t copy_count = log_.get_payload_copy_count();
  const bool is_leaving =
      !placement_.replicas.empty() && !contains_node(placement_.replicas, environment_.self);
  const size_t holder_count = is_leaving ? copy_count : copy_count - 1;
  boost::container::small_vector<NodeId, 4> healthy_holders;
  const auto has_quorum = [&] {
    return environment_.is_quorum(log_.get_membership(), [&](NodeId node) {
      return node == environment_.self || std::ranges::count(healthy_holders, node) != 0;
    });
  };
  size_t complete_count = log_.is_history_pending() ? 0 : 1;
  boost::container::small_vector<Follower*, 4> candidates;
  for (const bool is_replaced : {false, true}) {
    for (Follower& follower : followers_) {
      if (follower.is_replaced == is_replaced) candidates.push_back(&follower);
    }
  }
  for (size_t rank = 0; rank < candidates.size(); ++rank) {
    Follower& follower = *candidates[rank];
    const bool is_current = is_caught_up(follower.node);
    const bool is_holder = rank < holder_count || healthy_holders.size() < holder_count ||
                           (is_voter(log_.get_membership(), follower.node) && !has_quorum()) ||
                           // A leader that is cut off may find no other successor.
                           (environment_.cut_off_mask & ~follower.cut_off_mask) != 0;
    follower.duty = is_holder ? ReplicaDuty::holder : ReplicaDuty::substitute;
    if (is_holder && is_healthy(follower)) healthy_holders.push_back(follower.node);
    follower.has_needed_copy = is_holder && is_current && follower.can_lead && has_all_entries(follower);
    if (follower.has_needed_copy) ++complete_count;
  }
  has_all_copies_ = complete_count >= copy_count;
  for (Follower& follower : followers_)
    follower.has_needed_copy |= !has_all_copies_ && follower.has_head && is_caught_up(follower.node);
  update_modes();
}

LogIndex Replicator::find_held_index() const {
  LogIndex index = std::min(log_.get_synced_index(), log_.get_commit_index());
  for (const Follower& follower : followers_) {
    if (follower.duty == ReplicaDuty::holder && is_healthy(follower))
      index = std::min(index, follower.synced_index);
  }
  return index;
}

void Replicator::check_holders() {
  if (!log_.has_standbys()) return;
  const bool was_late = holder_timer_.is_late();
  holder_timer_.update(find_held_index(), log_.get_commit_index(), environment_.now);
  if (holder_timer_.is_late() != was_late) update_modes();
}

// In place of a holder that is only slow, a substitute must not add to its own overload or to a queue on this
// node's link, unless it has proven to be the faster one.
bool Replicator::should_substitute(const Follower& follower) const {
  if (!holder_timer_.is_late() || !is_voter(log_.get_membership(), follower.node)) return false;
  const auto is_silent_holder = [this](const Follower& other) {
    return other.duty == ReplicaDuty::holder && is_healthy(other) && !environment_.is_responsive(other.node);
  };
  const bool has_capacity =
      !follower.is_busy && environment_.network_delay <= ReplicationTiming::min_holder_lateness;
  return has_capacity || follower.synced_index > find_held_index() ||
         std::ranges::any_of(followers_, is_silent_holder);
}

void Replicator::update_modes() {
  // After the end of the stream, no publisher requests a takeover and replays what is not output yet.
  const bool needs_third_head = log_.has_stream_end() || environment_.now < third_head_end_time_;
  // A former holder continues until its successor has the history. In a zone outage, the successor defers
  // that copy, so the former holder keeps its part and continues only until the successor has the head.
  const bool awaits_successor =
      !has_all_copies_ && (!lets_history_expire(environment_, log_) ||
                           std::ranges::any_of(followers_, [](const Follower& follower) {
                             return follower.duty == ReplicaDuty::holder &&
                                    (!follower.has_head || follower.mode != Mode::streaming);
                           }));
  for (Follower& follower : followers_) {
    const bool gets_entries = follower.duty == ReplicaDuty::holder || should_substitute(follower) ||
                              needs_third_head ||
                              (follower.has_head && awaits_successor && !follower.is_replaced);
    if (follower.duty != ReplicaDuty::holder) {
      follower.duty = needs_third_head                   ? ReplicaDuty::head_holder
                      : !gets_entries && has_all_copies_ ? ReplicaDuty::standby
                                                         : ReplicaDuty::substitute;
    }
    if (gets_entries == (follower.mode != Mode::skipping)) continue;
    rewind_follower(follower, gets_entries ? Mode::catching_up : Mode::skipping, follower.next_index);
    if (!gets_entries) continue;
    // It may delete its entries after its last reply.
    follower.is_complete = false;
    ++environment_.substitution_count;
    continue_catch_up(follower);
  }
}

// A standby is then never ahead of a holder, which can therefore win an election without fetching an entry.
void Replicator::send_skip(Follower& follower) {
  const LogIndex index = std::max(find_held_index(), log_.get_base_index());
  follower.awaited_index = std::exchange(follower.last_chunk_index, index);
  send_suffix(follower, log_.get_empty_suffix(index + 1));
}

}  // namespace tracksplit
