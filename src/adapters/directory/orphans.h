#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

inline constexpr Duration orphan_report_interval = load_report_interval;

/// The mergers of `channel` that are not lost.
inline std::vector<NodeId> list_remaining_holders(const ChannelEntry& channel,
                                                  const std::map<NodeId, NodeEntry>& nodes) {
  std::vector<NodeId> holders = channel.replicas;
  holders.insert(holders.end(), channel.retiring.begin(), channel.retiring.end());
  std::erase_if(holders, [&](NodeId merger) {
    const auto found = nodes.find(merger);
    return found != nodes.end() && found->second.state == NodeState::lost;
  });
  return holders;
}

inline bool has_lost_holder(const ChannelEntry& channel, const std::map<NodeId, NodeEntry>& nodes) {
  return list_remaining_holders(channel, nodes).size() < channel.replicas.size() + channel.retiring.size();
}

/// Whether the replicas of `channel` send an OrphanReport while they have no leader. Only their logs tell
/// whether they are a quorum: a listed merger may not have become a voter yet.
inline bool may_need_last_copy(const ChannelEntry& channel, const std::map<NodeId, NodeEntry>& nodes) {
  return channel.state != ChannelState::starting &&
         (channel.state == ChannelState::stopping || channel.is_interrupted ||
          has_lost_holder(channel, nodes));
}

}  // namespace tracksplit
