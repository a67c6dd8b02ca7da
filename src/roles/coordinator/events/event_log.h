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
  /// The newest key may hold a single event, and the others hold 20,000.
  static constexpr size_t max_key_count = 626;
  static constexpr size_t max_events_per_transaction = 1024;
  /// Each new key may also delete an old one, and the pending events have one key.
  static constexpr size_t max_write_count = 2 * (max_events_per_transaction / events_per_key + 1) + 1;

  /// Appends the events that the previous coordinator has left pending.
  explicit EventLog(const std::vector<StoreWrite>& stored_entries);

  /// Assigns the id, and shortens long fields.
  void append_event(ClusterEvent event);
  /// `pending_events` are still being aggregated. They are stored too, so that a failover does not lose them.
  void take_writes(std::vector<StoreWrite>& writes, std::vector<ClusterEvent> pending_events = {});
  /// The writes that were taken last are committed.
  void handle_commit();

  EventPage list_events(const EventQuery& query) const;
  /// The committed events, the oldest first.
  const std::deque<ClusterEvent>& get_events() const { return committed_; }

 private:
  /// `index` counts the committed events, and then the uncommitted ones.
  const ClusterEvent& get_event(size_t index) const {
    return index < committed_.size() ? committed_[index] : uncommitted_[index - committed_.size()];
  }

  /// Its first event is the first of a key.
  std::deque<ClusterEvent> committed_;
  std::deque<ClusterEvent> uncommitted_;
  std::vector<ClusterEvent> stored_pending_events_;
  /// Of the event before the first of `committed_`; zero if there was none.
  uint64_t last_deleted_id_ = 0;
  /// What the transaction in flight adds and deletes.
  size_t added_count_ = 0;
  size_t deleted_count_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace tracksplit
