#include "channel/replication/damage_repair.h"

#include "channel/replication/backfill.h"
#include "channel/replication/quorum.h"

namespace tracksplit {

std::vector<NodeId> DamageRepair::list_holders() const {
  return list_other_holders(environment_, log_.get_membership(), placement_);
}

void DamageRepair::request_next_range() {
  if (environment_.now < next_request_time_ || environment_.is_store_congested) return;
  // Every pair of a range and a holder gets its turn, so neither can block the others.
  std::vector<std::pair<NodeId, LogIndex>> requests;
  for (const LogRange& range : log_.update_damage()) {
    if (range.last_index <= log_.get_base_index()) continue;
    for (const NodeId holder : list_holders()) {
      if (environment_.is_up(holder)) requests.emplace_back(holder, range.last_index);
    }
  }
  if (requests.empty()) return;
  const auto [holder, index] = requests[request_count_++ % requests.size()];
  next_request_time_ = environment_.now + environment_.timing.get_slow_retry_delay();
  environment_.send(holder, HistoryRequest{log_.get_channel(), {log_.get_entry_term(index), index}, true});
}

void DamageRepair::handle_reply(NodeId peer, const HistoryReply& reply) {
  const LogIndex index = reply.last_entry.index;
  if (!log_.is_damaged(index)) return;
  std::vector<NodeId>& absent = absent_holders_[index];
  std::erase(absent, peer);
  if (!reply.has_entry) absent.push_back(peer);
  if (environment_.is_store_congested || !log_.repair_damage(reply)) return;
  absent_holders_.erase(index);
  next_request_time_ = environment_.now;
}

bool DamageRepair::is_unrepairable(LogIndex index, bool awaits_unreachable_holders) const {
  const auto& damage = log_.update_damage();
  const auto range = std::ranges::lower_bound(damage, index, {}, &LogRange::last_index);
  if (range == damage.end() || placement_.replicas.empty()) return false;
  const auto absent = absent_holders_.find(range->last_index);
  return std::ranges::all_of(list_holders(), [&](NodeId holder) {
    return (!awaits_unreachable_holders && !environment_.is_up(holder)) ||
           (absent != absent_holders_.end() && contains_node(absent->second, holder));
  });
}

}  // namespace tracksplit
