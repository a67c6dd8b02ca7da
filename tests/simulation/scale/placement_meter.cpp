#include "simulation/scale/placement_meter.h"

#include <algorithm>

namespace tracksplit {

void PlacementMeter::record_synced_entry(ChannelId channel, LogIndex index, const LogEntry& entry) {
  Placement& placement = placements_[channel];
  // Every replica syncs each entry; only the first counts.
  if (EntryId{entry.term, index} <= placement.last_entry) return;
  placement.last_entry = {entry.term, index};

  if (const auto* grant = std::get_if<GrantRecord>(&entry.record)) {
    if (std::exchange(placement.processors[grant->track], grant->processor) != grant->processor)
      ++moves_.track_count;
  } else if (const auto* term_start = std::get_if<TermStartRecord>(&entry.record)) {
    if (std::exchange(placement.leader, term_start->leader) != term_start->leader) ++moves_.leader_count;
  } else if (const auto* membership = std::get_if<Membership>(&entry.record)) {
    // The first voters come from the directory, so a log may first name them as the outgoing ones.
    if (placement.voters.empty())
      placement.voters =
          membership->outgoing_voters.empty() ? membership->voters : membership->outgoing_voters;
    for (const NodeId voter : membership->voters)
      moves_.replica_count += std::ranges::count(placement.voters, voter) == 0 ? 1 : 0;
    placement.voters = membership->voters;
  } else if (const auto* decision = std::get_if<DecisionRecord>(&entry.record)) {
    if (decision->fallback_reason != FallbackReason::none) ++moves_.fallback_count;
  }
}

PlacementMeter::Counts PlacementMeter::count_assignments(NodeId node) const {
  Counts counts;
  for (const auto& [channel, placement] : placements_) {
    counts.leader_count += placement.leader == node ? 1 : 0;
    for (const auto& [track, processor] : placement.processors)
      counts.track_count += processor == node ? 1 : 0;
  }
  return counts;
}

}  // namespace tracksplit
