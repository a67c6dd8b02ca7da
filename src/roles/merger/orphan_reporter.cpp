#include "roles/merger/orphan_reporter.h"

#include "adapters/directory/orphans.h"
#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

constexpr Duration max_election_time = 4 * default_timing.silence_timeout;

}  // namespace

void OrphanReporter::handle_tick(const Replica& replica, Directory& directory, Instant now) {
  if (replica.has_live_leader()) return leaderless_since_.reset();
  if (!leaderless_since_) leaderless_since_ = now;
  if (now < next_report_time_) return;

  const ChannelEntry* entry = directory.find_channel(replica.get_log().get_channel());
  if (entry == nullptr || entry->state == ChannelState::starting) return;
  const auto is_down = [&](NodeId merger) {
    const NodeEntry* node = directory.find_node(merger);
    return node != nullptr && node->state == NodeState::down;
  };
  // The last copy of an ended log serves only while its new holders report too.
  const bool is_urgent =
      may_need_last_copy(*entry, directory.get_nodes()) ||
      (entry->state == ChannelState::ended && std::ranges::any_of(entry->retiring, is_down));
  if (!is_urgent && now - *leaderless_since_ < max_election_time) return;
  next_report_time_ = now + orphan_report_interval;

  std::vector<NodeId> holders = list_remaining_holders(*entry, directory.get_nodes());
  if (replica.is_unverifiable()) std::erase(holders, directory.get_self_id());
  const EntryId last_entry = replica.get_log().get_last_entry();
  const bool has_quorum = is_quorum(
      replica.get_log().get_membership(), [&](NodeId node) { return contains_node(holders, node); },
      [&](NodeId node) { return directory.is_node_lost(node); });
  directory.report_channel({.channel = entry->id,
                            .settled_placement_version = entry->placement_version,
                            .orphan = OrphanReport{last_entry.term, last_entry.index, has_quorum}});
  // The report expires at the coordinator, so a reconnect must not repeat it.
  directory.withdraw_report(entry->id);
}

}  // namespace tracksplit
