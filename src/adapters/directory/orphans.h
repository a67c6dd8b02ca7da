#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

inline constexpr Duration orphan_report_interval = 250ms;

/// If a merger of `channel` is lost for good, returns the remaining ones, which may be none. Only their logs
/// tell whether they are a quorum: a listed merger may not have become a voter yet.
inline std::optional<std::vector<NodeId>> find_orphans(const ChannelEntry& channel,
                                                       const std::map<NodeId, NodeEntry>& nodes) {
  std::vector<NodeId> holders = channel.replicas;
  holders.insert(holders.end(), channel.retiring.begin(), channel.retiring.end());
  const size_t lost_count = std::erase_if(holders, [&](NodeId merger) {
    const auto found = nodes.find(merger);
    return found != nodes.end() && found->second.state == NodeState::lost;
  });
  // The entry of a last copy no longer lists the lost majority.
  return lost_count != 0 || channel.replicas.size() == 1 ? std::optional(holders) : std::nullopt;
}

}  // namespace tracksplit
