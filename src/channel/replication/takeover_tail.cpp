// How a takeover keeps the last entries of a log without a head, such as those that only a substitute stores.

#include "channel/replication/recovery.h"
#include "channel/replication/takeover.h"

namespace tracksplit {

NodeId Takeover::find_tail_holder(EntryId last_entry) const {
  NodeId holder = NodeId::none;
  for (const auto& [node, answer] : answers_) {
    if (answer.has_head || answer.last_entry <= last_entry || joined_nodes_.contains(node) ||
        get_log_generation(answer) != get_generation_number(last_entry.term))
      continue;
    if (node != environment_.self) {
      // The shorter tail may lead up to the base of the longer one.
      if (holder == NodeId::none || answer.last_entry < answers_.at(holder).last_entry) holder = node;
    } else if (log_.get_state().is_history_missing && log_.get_state().base.last_removed <= last_entry) {
      return node;
    }
  }
  return holder;
}

bool Takeover::is_fetching_head() const {
  const auto* joining = std::get_if<Joining>(&phase_);
  return joining != nullptr && joining->part == Joining::Part::head;
}

void Takeover::start_join(NodeId peer, Joining::Part part) {
  joined_nodes_.insert(part == Joining::Part::head ? environment_.self : peer);
  phase_.emplace<Joining>(Joining{.peer = peer,
                                  .part = part,
                                  .nonce = environment_.generate_random(),
                                  .position = log_.get_last_entry(),
                                  .progress_time = environment_.now,
                                  .next_request_time = environment_.now});
  continue_join();
}

void Takeover::continue_join() {
  auto& joining = std::get<Joining>(phase_);
  const ReplicationTiming& timing = environment_.timing;
  if (is_fetching_head()) {
    if (log_.has_unsynced_history()) return;
    if (log_.find_checkpoint(std::numeric_limits<BundleIndex>::max(), log_.get_commit_index()))
      return end_join();
  }
  // Unlike a source, the peer may be unable to read its entries, and the log can continue without them.
  const Duration timeout =
      environment_.is_responsive(joining.peer) ? timing.get_stall_timeout() : timing.get_seal_timeout();
  if (!environment_.is_up(joining.peer) || has_elapsed(joining.progress_time, timeout)) return end_join();
  if (environment_.now < joining.next_request_time) return;
  joining.next_request_time = environment_.now + timing.get_reply_timeout();
  if (is_fetching_head()) {
    environment_.send(joining.peer, HistoryRequest{log_.get_channel(), log_.get_state().base.last_removed,
                                                   /*is_urgent=*/true});
  } else {
    environment_.send(joining.peer, RecoveryFetch{log_.get_channel(), joining.nonce, joining.position});
  }
}

void Takeover::handle_history(NodeId peer, const HistoryReply& reply) {
  if (!is_fetching_head() || reply.last_entry != log_.get_state().base.last_removed) return;
  auto& joining = std::get<Joining>(phase_);
  if (peer != joining.peer) return;
  if (!reply.has_entry) return end_join();
  if (reply.entries.count == 0) {
    joining.next_request_time = environment_.now + environment_.timing.get_fast_retry_delay();
    return;
  }
  log_.add_history(reply, environment_.now);
  joining.progress_time = joining.next_request_time = environment_.now;
}

void Takeover::merge_tail(RecoveryEntries message) {
  auto& joining = std::get<Joining>(phase_);
  // A skip or a later generation would replace the head.
  message.suffix.base_membership.reset();
  if (get_generation_number(message.last_entry.term) != log_.get_generation()) return end_join();
  const EntryId last_entry = message.last_entry;
  const std::optional<EntryId> position = merge_fetched_entries(environment_, log_, std::move(message));
  // With the same position, the tail begins after the end of this log.
  if (!position || position == joining.position || log_.get_last_entry() >= last_entry) return end_join();
  joining.position = *position;
  joining.progress_time = joining.next_request_time = environment_.now;
  continue_join();
}

void Takeover::end_join() {
  answers_.erase(environment_.self);
  phase_.emplace<Sealing>();
}

}  // namespace tracksplit
