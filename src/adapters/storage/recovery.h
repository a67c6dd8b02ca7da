#pragma once

#include <absl/container/flat_hash_map.h>

#include "adapters/storage/replica_index.h"

namespace tracksplit::storage {

using ReplicaIndexMap = absl::flat_hash_map<ChannelId, std::unique_ptr<ReplicaIndex>>;

struct RecoveredLog {
  /// Ordered by channel.
  std::vector<StoredReplica> stored_replicas;
  ReplicaIndexMap replicas;
  /// Replicas of which only unusable records remain. They need a removal record, or those records would
  /// look usable once the segment with the damage is reclaimed.
  std::vector<ChannelId> lost_channels;
  /// Files without a record.
  std::vector<SegmentId> unused_segments;
  size_t damaged_range_count = 0;
};

/// Verifies every record in `directory`, syncs what a killed process may have left unsynced, frees the unused
/// end of the last segment, and fills the empty table `segments`. The next record of each recovered replica
/// must be a descriptor.
RecoveredLog recover_log(const std::filesystem::path& directory, SegmentTable& segments);

}  // namespace tracksplit::storage
