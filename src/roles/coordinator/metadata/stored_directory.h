#pragma once

// The layout of the directory in the metadata store: "cluster", "node/<id>" and "channel/<id>".

#include "adapters/etcd/metadata_store.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Returns one write per entry of the delta `update`, and one for its version.
std::vector<StoreWrite> encode_store_writes(const DirectoryUpdate& update);

/// Returns the snapshot that `entries` hold; its cluster id is zero for an empty store. Throws
/// std::runtime_error if an entry is damaged or of an unknown format.
DirectoryUpdate decode_store_entries(const std::vector<StoreWrite>& entries);

}  // namespace tracksplit
