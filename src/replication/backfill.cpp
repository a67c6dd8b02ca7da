#include "replication/backfill.h"

#include "replication/quorum.h"

namespace tracksplit {
namespace {

constexpr Duration request_timeout = 2s;
constexpr Duration retry_delay = 20ms;
/// A peer that lacked the entry may have fetched it since, from a node that this one cannot reach.
constexpr Duration absent_retry_interval = 500ms;

}  // namespace

std::vector<NodeId> Backfill::list_holders() const {
  std::vector<NodeId> holders = list_possible_holders(log_.get_membership(), placement_);
  std::erase_if(holders, [&](NodeId node) { return node == context_.self || context_.peers.is_lost(node); });
  return holders;
}

void Backfill::request_next_chunk() {
  const Instant now = context_.runtime.get_observed_time();
  if (now < next_request_time_ && context_.peers.is_up(holder_)) return;
  slot_ = nullptr;
  // One unsynced chunk per channel bounds what history adds to a commit of live entries.
  if (!log_.is_history_synced()) return;
  next_request_time_ = now + retry_delay;

  const EntryId base = log_.get_state().base.last_removed;
  if (std::exchange(requested_entry_, base) != base) absent_holders_.clear();
  std::vector<NodeId> holders = list_holders();
  const auto is_absent = [&](NodeId node) { return contains_node(absent_holders_, node); };
  log_.set_history_lost(!placement_.replicas.empty() && std::ranges::all_of(holders, is_absent));
  if (context_.store.is_congested() || context_.store.is_low_on_space()) return;
  if (const auto last = std::ranges::find(holders, holder_); last != holders.end())
    std::ranges::rotate(holders, last + 1);
  for (const NodeId node : holders) {
    if (!context_.peers.is_up(node) || (is_absent(node) && now < next_absent_request_time_)) continue;
    slot_ = context_.peers.acquire_transfer_slot(node, Transfer::history);
    if (slot_ == nullptr) continue;
    holder_ = node;
    next_request_time_ = now + request_timeout;
    return context_.peers.send(node, HistoryRequest{log_.get_channel(), base});
  }
}

void Backfill::handle_reply(NodeId peer, const HistoryReply& reply) {
  const Instant now = context_.runtime.get_observed_time();
  if (peer == holder_) {
    slot_ = nullptr;
    next_request_time_ = now + (reply.has_entry && reply.entries.count == 0 ? retry_delay : 0us);
  }
  if (reply.last_entry != requested_entry_) return;
  if (reply.has_entry) {
    std::erase(absent_holders_, peer);
  } else {
    absent_holders_ = merge_nodes(std::move(absent_holders_), {peer});
    next_absent_request_time_ = now + absent_retry_interval;
  }
  log_.add_history(reply, now);
}

}  // namespace tracksplit
