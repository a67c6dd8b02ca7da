#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// The replicas, and the retiring ones.
inline std::vector<NodeId> list_holders(const ChannelEntry& channel) {
  std::vector<NodeId> holders = channel.replicas;
  holders.insert(holders.end(), channel.retiring.begin(), channel.retiring.end());
  return holders;
}

inline bool is_holder(const ChannelEntry& channel, NodeId merger) {
  return std::ranges::count(channel.replicas, merger) != 0 ||
         std::ranges::count(channel.retiring, merger) != 0;
}

/// The mergers of `channel` that are not lost, and may have a part of its log.
inline std::vector<NodeId> list_remaining_holders(const ChannelEntry& channel,
                                                  const std::map<NodeId, NodeEntry>& nodes) {
  if (channel.is_log_lost) return {};
  std::vector<NodeId> holders = list_holders(channel);
  std::erase_if(holders, [&](NodeId merger) {
    const auto found = nodes.find(merger);
    return found != nodes.end() && found->second.state == NodeState::lost;
  });
  return holders;
}

/// The latest generation of `channel` has had no leader yet, so its placement must not change.
inline bool is_takeover_pending(const ChannelEntry& channel) {
  return !channel.generations.empty() && !channel.generations.back().is_established;
}

}  // namespace tracksplit
