#include "channel/replication/backfill.h"

#include "channel/replication/history_deferral.h"
#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// With the usual keyframe interval of 2 s and a checkpoint every second, the new entries are a head by then.
constexpr Duration max_head_deferral = 2500ms;
/// New viewers start at the last keyframe, and do not wait for the history.
constexpr Duration min_leader_output_span = 2s;

}  // namespace

std::vector<NodeId> list_other_holders(const ReplicaEnvironment& environment, const Membership& membership,
                                       const Placement& placement) {
  std::vector<NodeId> holders = list_possible_holders(membership, placement);
  std::erase_if(holders, [&](NodeId node) { return node == environment.self || environment.is_lost(node); });
  return holders;
}

bool Backfill::is_deferred(ReplicaDuty duty, bool is_leader) const {
  // A member that is leaving or lost takes its copy with it.
  if (!lets_history_expire(environment_, log_) || !log_.has_standbys() || duty != ReplicaDuty::holder ||
      !placement_.retiring.empty() || log_.lacks_entries_before_takeover() ||
      std::ranges::any_of(placement_.replicas, [this](NodeId node) { return environment_.is_lost(node); }))
    return false;
  if (is_leader && !log_.spans_output(min_leader_output_span)) return false;
  return log_.has_head() || environment_.now - start_time_ < max_head_deferral;
}

void Backfill::request_next_chunk(bool is_leader, bool stalls_viewers) {
  // After a takeover, these entries restore a quorum or end the viewers' gap, so no budget applies.
  const bool is_critical =
      stalls_viewers || (log_.lacks_entries_before_takeover() && (is_leader || !log_.has_head()));
  // Until a new holder has the head, the channel would not survive the loss of its leader.
  const bool is_head = log_.has_standbys() && !log_.has_head();
  const bool is_urgent = is_leader || is_critical || is_head;
  const Instant now = environment_.now;
  if (now < next_request_time_ && environment_.is_up(holder_)) return;
  slot_ = nullptr;
  // One unsynced chunk per channel bounds what history adds to a commit of live entries.
  if (log_.has_unsynced_history()) return;
  WorkBudget& budget = environment_.work_budget;
  if (std::exchange(fetch_, nullptr) != nullptr && budget.is_contended() && !is_critical && !is_head) return;
  if (environment_.is_copying_head() && !is_urgent) return;
  next_request_time_ = now + environment_.timing.get_fast_retry_delay();

  const EntryId base = log_.get_state().base.last_removed;
  if (std::exchange(requested_entry_, base) != base) {
    absent_holders_.clear();
    is_second_round_ = false;
  }
  std::vector<NodeId> holders = list_other_holders(environment_, log_.get_membership(), placement_);
  const auto is_absent = [&](NodeId node) { return contains_node(absent_holders_, node); };
  // One round of answers does not prove that an entry is lost:
  // 1. Two voters answer that they lack the entry.
  // 2. They fetch it from a former member, which then deletes its copy.
  // 3. The former member answers that it lacks the entry.
  if (!is_second_round_ && !absent_holders_.empty() && std::ranges::all_of(holders, is_absent)) {
    is_second_round_ = true;
    absent_holders_.clear();
  }
  log_.set_history_lost(!placement_.replicas.empty() && std::ranges::all_of(holders, is_absent));
  const bool is_expired =
      std::ranges::any_of(expired_indexes_, [&](const auto& item) { return item.second >= base.index; });
  if (is_expired &&
      std::ranges::all_of(holders, [&](NodeId node) { return is_absent(node) || !environment_.is_up(node); }))
    return log_.complete_history();
  if (environment_.is_store_congested || environment_.is_low_on_space) return;
  // Without a third copy, commits wait while either disk transfers a chunk.
  const bool yields_to_commits = log_.has_standbys() && !is_head && !is_critical;
  if (yields_to_commits && budget.is_disk_nearly_saturated()) return;

  // With standbys, most nodes lack the entries, so the search starts at the leader and stays where it
  // succeeds.
  if (log_.has_standbys() && holder_ == NodeId::none && !placement_.replicas.empty())
    holder_ = placement_.replicas.front();
  // A draining holder that serves nothing takes the move for stalled and exits, so several take turns.
  const bool takes_turns =
      !is_head && !is_critical && std::ranges::count_if(placement_.retiring, [this](NodeId node) {
                                    return environment_.is_up(node);
                                  }) > 1;
  if (const auto last = std::ranges::find(holders, holder_); last != holders.end())
    std::ranges::rotate(holders,
                        log_.has_standbys() && !has_holder_refused_ && !takes_turns ? last : last + 1);
  // The coordinator lists former members until two voters hold the history.
  const bool is_needed = is_urgent || log_.has_standbys() || !placement_.retiring.empty();
  const Transfer transfer = is_head     ? Transfer::needed_head
                            : is_needed ? Transfer::needed_history
                                        : Transfer::history;
  for (const NodeId node : holders) {
    if (!environment_.is_up(node) || (is_absent(node) && now < next_absent_request_time_)) continue;
    if (is_head) environment_.extend_head_copy();
    slot_ = environment_.transfer_slots.acquire_slot(node, transfer);
    if (slot_ == nullptr) continue;
    if (!is_critical)
      fetch_ = is_head ? budget.try_fetch_head_chunk(log_.get_channel()) : budget.try_fetch_chunk(is_needed);
    if (!is_critical && fetch_ == nullptr) {
      slot_ = nullptr;
      return;
    }
    holder_ = node;
    has_holder_refused_ = true;
    next_request_time_ = now + 2 * environment_.timing.get_stall_timeout();
    const float chunk_share = yields_to_commits ? budget.get_window_share() : 1;
    return environment_.send(node, HistoryRequest{log_.get_channel(), base, is_urgent, chunk_share});
  }
}

void Backfill::handle_reply(NodeId peer, const HistoryReply& reply) {
  const Instant now = environment_.now;
  if (peer == holder_) {
    slot_ = nullptr;
    has_holder_refused_ = reply.entries.count == 0;
    if (has_holder_refused_) fetch_ = nullptr;
    next_request_time_ =
        now +
        (reply.has_entry && reply.entries.count == 0 ? environment_.timing.get_fast_retry_delay() : 0us);
  }
  expired_indexes_[peer] = reply.expired_index;
  for (const auto& [node, index] : expired_indexes_) {
    if (node != peer) log_.expire_fragments(std::min(index, reply.expired_index));
  }
  if (reply.last_entry != requested_entry_) return;
  if (reply.has_entry) {
    std::erase(absent_holders_, peer);
  } else {
    absent_holders_ = merge_nodes(std::move(absent_holders_), {peer});
    // `peer` may still fetch the entry, from a node that this one cannot reach.
    next_absent_request_time_ = now + environment_.timing.get_reply_timeout();
  }
  log_.add_history(reply, now);
}

}  // namespace tracksplit
