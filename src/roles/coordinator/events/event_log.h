#pragma once

#include <deque>

#include "adapters/etcd/metadata_store.h"
#include "protocol/stored/cluster_event.h"

namespace tracksplit {

/// The latest events of the cluster. They are written with the transactions that the active coordinator makes
/// anyway, several under one key, and are readable only once committed, so no failover takes one back.
class EventLog {
 public:
  static constexpr size_t events_per_key = 32;
  static constexpr size_t max_key_count = 625;
  static constexpr size_t max_events_per_transaction = 1024;
  /// Each new key may also delete an old one.
  static constexpr size_t max_write_count = 2 * (max_events_per_transaction / events_per_key + 1);

  explicit EventLog(const std::vector<StoreWrite>& stored_entries);

  /// Assigns the id, and shortens long fields.
  void append_event(ClusterEvent event);
  void take_writes(std::vector<StoreWrite>& writes);
  /// The writes that were taken last are committed.
  void handle_commit();

  EventPage list_events(const EventQuery& query) const;
  /// The committed events, the oldest first.
  const std::deque<ClusterEvent>& get_events() const { return committed_; }

 private:
  /// Its first event is the first of a key.
  std::deque<ClusterEvent> committed_;
  std::deque<ClusterEvent> uncommitted_;
  /// What the transaction in flight adds and deletes.
  size_t added_count_ = 0;
  size_t deleted_count_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace tracksplit
