#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// Keeps the replicas that a takeover has left out or overwritten, because they may hold acknowledged units
/// beyond its cut. They stay in the store under ids of their own, so the node can join the new generation
/// meanwhile.
class ReplicaArchive {
 public:
  explicit ReplicaArchive(LogStore& store) : store_(store) {}

  static bool is_archive_id(ChannelId id);
  /// Moves the store's replica to the archive, for one retention time.
  void add_replica(LogSummary log, Instant now);
  /// For a replica that an earlier process has archived.
  void restore_replica(LogSummary log, Instant now);
  /// The results expire when their replicas are removed.
  std::vector<std::weak_ptr<const LogSummary>> list_replicas(ChannelId channel) const;
  /// Removes the replicas that have expired or whose channel is removed, and all if live logs need the space.
  void remove_expired_replicas(const Directory& directory, Instant now);
  size_t get_replica_count() const { return replicas_.size(); }

 private:
  struct Replica {
    std::shared_ptr<const LogSummary> log;
    Instant expiry_time;
  };

  LogStore& store_;
  std::map<ChannelId, Replica> replicas_;
};

}  // namespace tracksplit
