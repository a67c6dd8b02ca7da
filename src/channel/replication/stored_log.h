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

  /// For reading only.
  StoredLog(LogStore& store, LogSummary summary) : ReplicaLog(std::move(summary)), store_(store) {}

  /// Writes a new, empty replica to `store`.
  static StoredReplica create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                              const ReplicaState& state);

  /// Hands the log's writes to the store. `before_reset` may move the stored replica away.
  void submit_writes(const std::function<void(const LogSummary&)>& before_reset = nullptr);
  /// Tells the log which of them are synced.
  void observe_syncs();
  /// Tells the log which entries the store cannot read.
  void observe_damage();
  /// Continues the reads that have met damage, except those whose first index `awaits_repair`. Call it after
  /// submit_writes().
  void resume_reads(const std::function<bool(LogIndex)>& awaits_repair);
  WriteTicket get_last_ticket() const { return tickets_.empty() ? 0 : tickets_[tickets_.get_end() - 1]; }

  // No handler runs after this object is destroyed.
  /// Passes on about `max_size` bytes of entries from `first_index`, which must follow the base: at once if
  /// they are cached, otherwise later, with no entry if the log has changed. A read of damaged entries waits
  /// for their repair, and gets no entry if no peer has them.
  void read(LogIndex first_index, size_t max_size, ReadPriority priority,
            std::function<void(LogSuffix)> on_read) const;
  /// Passes on the reply to `request`.
  void read_history(const HistoryRequest& request, Instant now,
                    std::function<void(const HistoryReply&)> on_read) const;

  void prefetch_members() const {
    ReplicaLog::prefetch_members();
    tickets_.prefetch_back();
  }

 private:
  struct Read {
    LogSuffix suffix;
    size_t max_size = 0;
    ReadPriority priority = ReadPriority::urgent;
    uint64_t truncation_count = 0;
    std::function<void(LogSuffix)> on_read;
    bool has_met_damage = false;

    LogIndex get_first_index() const { return suffix.previous.index + 1; }
  };

  void start_read(Read read) const;

  LogStore& store_;
  /// These had no result. Those that have met damage are repeated.
  mutable std::vector<Read> failed_reads_;
  /// Of the writes that are not synced, by their ordinal in this log.
  SlidingWindow<WriteTicket> tickets_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
