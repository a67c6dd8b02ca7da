#pragma once

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Returns the entry that has the changes of two copies of one channel, either of which may have changes that
/// the other lacks. The later generation and placement count, and an operator's end or stop in either holds.
ChannelEntry merge_entries(const ChannelEntry& left, const ChannelEntry& right);

/// Returns the mergers that `channel` lists as replicas or as retiring.
std::vector<NodeId> list_holders(const ChannelEntry& channel);

}  // namespace tracksplit
