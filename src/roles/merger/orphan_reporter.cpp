#include "roles/merger/orphan_reporter.h"

#include "adapters/directory/orphans.h"
#include "channel/replication/quorum.h"

namespace tracksplit {

void OrphanReporter::handle_tick(const Replica& replica, Directory& directory, Instant now) {
  if (replica.has_live_leader() || now < next_report_time_) return;
  next_report_time_ = now + orphan_report_interval;

  const ChannelEntry* entry = directory.find_channel(replica.get_log().get_channel());
  if (entry == nullptr || !may_need_last_copy(*entry, directory.get_nodes())) return;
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
