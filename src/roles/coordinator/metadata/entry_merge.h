#pragma once

#include "adapters/directory/holders.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Returns the entry that has the changes of two copies of one channel, either of which may have changes that
/// the other lacks. The later generation and placement count, and an operator's end or stop in either holds.
ChannelEntry merge_entries(const ChannelEntry& left, const ChannelEntry& right);

}  // namespace tracksplit
