#pragma once

// The layout of the directory in the metadata store: "cluster", "node/<id>" and "channel/<id>".
// Its blocks are intent records; see block_records.h.

#include "adapters/etcd/metadata_store.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

std::string make_channel_key(ChannelId id);

/// Returns one write per node and channel of the delta `update`, and one for its version.
std::vector<StoreWrite> encode_store_writes(const DirectoryUpdate& update);

/// Returns the snapshot that `entries` hold, without blocks; its version is zero for an empty store. Throws
/// std::runtime_error if an entry is damaged or of an unknown format.
DirectoryUpdate decode_store_entries(const std::vector<StoreWrite>& entries);

}  // namespace tracksplit
