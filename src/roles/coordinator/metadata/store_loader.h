#pragma once

#include "roles/coordinator/cluster_policy.h"
#include "roles/coordinator/metadata/intent_store.h"
#include "roles/coordinator/metadata/stored_directory.h"

namespace tracksplit {

/// The contents of the metadata store at an election, in the current format.
struct LoadedStore {
  /// With the blocks that `intents` imply.
  DirectoryUpdate snapshot;
  /// Its changes are the records into which the keys of formats 1 to 4 have been converted.
  IntentStore intents;
  /// Those keys. Delete them once the records are committed; until then, each election converts them again.
  std::vector<std::string> converted_keys;
};

/// Throws like decode_store_entries.
LoadedStore load_store(const std::vector<StoreWrite>& entries, const ClusterPolicy& policy,
                       RecordSigner signer);

}  // namespace tracksplit
