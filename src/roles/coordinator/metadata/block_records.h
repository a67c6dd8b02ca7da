#pragma once

// Each AccessBlock of the directory is the value of an IntentRecord, and lifting it writes a tombstone.

#include "protocol/stored/directory_entries.h"
#include "protocol/stored/intent_record.h"

namespace tracksplit {

/// Returns an empty key for a kind that only formats 1 to 4 have stored.
std::string make_block_key(const AccessBlock& block);
/// Returns the block that `record` sets or lifts; nothing for a record of another kind.
std::optional<AccessBlock> parse_block(const IntentRecord& record);

}  // namespace tracksplit
