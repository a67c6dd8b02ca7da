#pragma once

#include "base/core/lifetime.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// Bytes of history per message.
inline constexpr size_t history_chunk_size = 256 * 1024;

/// A ReplicaLog together with the store that performs its writes and holds its older entries.
class StoredLog : public ReplicaLog {
 public:
  StoredLog(LogStore& store, StoredReplica stored) : ReplicaLog(std::move(stored)), store_(store) {}

  /// Writes a new, empty replica to `store`.
  static StoredReplica create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                              const ReplicaState& state);

  /// Hands the log's writes to the store.
  void submit_writes();
  /// Tells the log which of them are synced.
  void observe_syncs();
  WriteTicket get_last_ticket() const { return tickets_.empty() ? 0 : tickets_[tickets_.get_end() - 1]; }

  // No handler runs after this object is destroyed.
  /// Passes on about `max_size` bytes of entries from `first_index`, which must follow the base: at once if
  /// they are cached, otherwise later, with no entry if the log has changed or the disk cannot be read.
  void read(LogIndex first_index, size_t max_size, ReadPriority priority,
            std::function<void(LogSuffix)> on_read) const;
  /// Passes on the reply to a request for the entries that end with `last_entry`.
  void read_history(EntryId last_entry, Instant now, std::function<void(const HistoryReply&)> on_read) const;

  void prefetch_members() const {
    ReplicaLog::prefetch_members();
    tickets_.prefetch_back();
  }

 private:
  LogStore& store_;
  /// Of the writes that are not synced, by their ordinal in this log.
  SlidingWindow<WriteTicket> tickets_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
