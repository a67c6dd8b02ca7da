#pragma once

// The layout of the directory in the metadata store: "cluster", "node/<id>" and "channel/<id>".
// The key "verification" holds a VerificationRecord.

#include "adapters/etcd/metadata_store.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// What a coordinator needs to judge the nodes' views, and must not forget in a failover.
struct VerificationRecord {
  /// Set while every node keeps the signatures of this key; see ViewSigner::get_key_id.
  std::string key_id;
  /// The mergers that came with empty disks before the store was verified, and so would accept any store.
  std::vector<NodeId> empty_mergers;

  bool operator==(const VerificationRecord&) const = default;
};

StoreWrite encode_verification_record(const VerificationRecord& record);
/// Returns an empty record if `entries` have none. Throws like decode_store_entries.
VerificationRecord decode_verification_record(const std::vector<StoreWrite>& entries);

/// Returns one write per entry of the delta `update`, and one for its version.
std::vector<StoreWrite> encode_store_writes(const DirectoryUpdate& update);

/// Returns the snapshot that `entries` hold; its cluster id is zero for an empty store. Throws
/// std::runtime_error if an entry is damaged or of an unknown format.
DirectoryUpdate decode_store_entries(const std::vector<StoreWrite>& entries);

}  // namespace tracksplit
