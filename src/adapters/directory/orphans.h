#pragma once

#include <map>

#include "adapters/directory/holders.h"

namespace tracksplit {

inline constexpr Duration orphan_report_interval = load_report_interval;

inline bool has_lost_holder(const ChannelEntry& channel, const std::map<NodeId, NodeEntry>& nodes) {
  return list_remaining_holders(channel, nodes).size() < channel.replicas.size() + channel.retiring.size();
}

/// Whether the replicas of `channel` send an OrphanReport as soon as they have no leader. Only their logs
/// tell whether they are a quorum: a listed merger may not have become a voter yet.
inline bool may_need_last_copy(const ChannelEntry& channel, const std::map<NodeId, NodeEntry>& nodes) {
  return channel.state != ChannelState::starting &&
         (channel.state == ChannelState::stopping || channel.is_interrupted ||
          has_lost_holder(channel, nodes));
}

/// Whether the last copy of `channel` stands in only until its log has a leader again. Ingests and edges then
/// prefer any leader, because the coordinator may be down or cut off from it.
inline bool is_last_copy_provisional(const ChannelEntry& channel) {
  return channel.state != ChannelState::stopping && !channel.is_interrupted && !channel.has_lost_majority;
}

/// Whether a copy with this last entry lacks entries that an earlier last copy of `channel` had.
inline bool is_partial_copy(const ChannelEntry& channel, Term last_term, LogIndex last_index) {
  return std::pair(last_term, last_index) < std::pair(channel.final_term, channel.final_index);
}

/// Whether a log of `channel` that ends at `last_timestamps` lacks units that a publisher was acknowledged.
inline bool lacks_acknowledged_units(const ChannelEntry& channel,
                                     const PerSource<std::optional<SourceTime>>& last_timestamps) {
  return std::ranges::any_of(all_sources, [&](Source source) {
    return last_timestamps[source] < channel.acknowledged_end.last_timestamps[source];
  });
}

}  // namespace tracksplit
