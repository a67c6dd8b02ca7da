#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "channel/replication/log_store.h"

namespace tracksplit {

/// Keeps the replicas that a takeover has left out or overwritten, because they may hold acknowledged units
/// beyond its cut. They stay in the store under ids of their own, so the node can join the new generation
/// meanwhile.
class ReplicaArchive {
 public:
  explicit ReplicaArchive(LogStore& store) : store_(store) {}

  static bool is_archive_id(ChannelId id);
  /// Moves the store's replica of `channel` to the archive.
  void add_replica(ChannelId channel, Instant expiry_time);
  /// For a replica that an earlier process has archived.
  void restore_replica(ChannelId archive_id, Instant expiry_time) { expiry_times_[archive_id] = expiry_time; }
  /// Removes the replicas that have expired or whose channel is removed, and all if live logs need the space.
  void remove_expired_replicas(const Directory& directory, Instant now);
  size_t get_replica_count() const { return expiry_times_.size(); }

 private:
  LogStore& store_;
  std::map<ChannelId, Instant> expiry_times_;
};

}  // namespace tracksplit
