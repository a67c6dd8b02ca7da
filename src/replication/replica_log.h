#pragma once

#include <deque>
#include <memory>

#include "core/reservation.h"
#include "protocol/replication_messages.h"
#include "replication/entry_cache.h"
#include "replication/log_outline.h"
#include "storage/log_store.h"

namespace tracksplit {

/// One replica's entries, term and vote. Recent entries stay in memory; the rest are read from the store.
/// Consensus sees the consecutive entries after the base. The base moves forward with retention and when the
/// replica skips to the head of a leader's log, and back as the skipped history arrives.
class ReplicaLog {
 public:
  using SuffixHandler = std::function<void(LogSuffix)>;
  using HistoryHandler = std::function<void(HistoryReply)>;

  ReplicaLog(LogStore& store, StoredReplica stored);

  /// Writes a new, empty replica to `store`.
  static StoredReplica create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                              const ReplicaState& state);

  ChannelId get_channel() const { return channel_; }
  const ChannelConfig& get_config() const { return config_; }
  void raise_reservation(const ChannelConfig& config) { adopt_reservation(config_, config); }
  const ReplicaState& get_state() const { return state_; }
  LogIndex get_base_index() const { return outline_.get_base_index(); }
  LogIndex get_last_index() const { return cache_.get_end_index() - 1; }
  EntryId get_last_entry() const { return {get_entry_term(get_last_index()), get_last_index()}; }
  /// `index` must be from the base to the last entry.
  Term get_entry_term(LogIndex index) const { return outline_.get_entry_term(index); }
  /// Returns the last entry with an index and a term no greater than those of `limit`, or zero if it precedes
  /// the base. No later entry can match a log that ends with `limit`.
  EntryId find_possible_match(EntryId limit) const {
    return outline_.find_possible_match({limit.term, std::min(limit.index, get_last_index())});
  }

  const LogOutline& get_outline() const { return outline_; }
  const Membership& get_membership() const { return outline_.get_membership_at(get_last_index()); }
  /// Returns the index after which a replica needs every entry in order to lead: the start of the head.
  LogIndex find_head_base(LogIndex commit_index) const;
  /// Returns the latest checkpoint up to `max_index` from which a replay releases `bundle`, zero for the
  /// start of the log, or nothing if that bundle precedes the base.
  std::optional<LogIndex> find_checkpoint(BundleIndex bundle, LogIndex max_index) const;
  const CheckpointRecord& get_checkpoint(LogIndex index) const;

  bool is_cached(LogIndex index) const { return index >= cache_.get_first_index(); }
  /// Passes on about `max_size` bytes of entries from `first_index`, which must follow the base: at once if
  /// they are cached, otherwise later, with no entry if the log has changed or the disk cannot be read.
  void read(LogIndex first_index, size_t max_size, ReadPriority priority, SuffixHandler on_read) const;
  /// Returns cached entries from `first_index`, which may be one past the end.
  LogSuffix get_cached_suffix(LogIndex first_index, size_t max_size) const;
  /// Returns the suffix without entries that starts at `first_index`.
  LogSuffix get_empty_suffix(LogIndex first_index) const;

  /// Retained entries before the base are missing here, and another node may hold them.
  bool is_history_pending() const { return state_.is_history_missing && !is_history_lost_; }
  bool is_history_synced() const { return store_.get_synced_ticket() >= history_ticket_; }
  /// Passes on about `max_size` bytes of the entries that end with `last_entry`.
  void read_history(EntryId last_entry, size_t max_size, HistoryHandler on_read) const;
  Duration get_commit_age(LogIndex index, Instant now) const;
  /// Ignores a `reply` that does not end at the base.
  void add_history(const HistoryReply& reply, Instant now);
  /// `is_lost` says that no node holds the entry at the base.
  void set_history_lost(bool is_lost) { is_history_lost_ = is_lost; }

  void set_term(Term term, NodeId voted_for);
  void append(const LogEntry& entry);
  /// Makes the log agree with `suffix`. Returns false, with no change, if it lacks the preceding entry.
  bool merge_suffix(LogSuffix suffix);
  /// Drops entries from memory, and those older than the retention time from the log.
  void trim(LogIndex commit_index, Instant now);

  /// Hands new entries to the store.
  void flush();
  WriteTicket get_last_ticket() const { return last_ticket_; }
  bool is_state_synced() const { return store_.get_synced_ticket() >= state_ticket_; }
  LogIndex get_synced_index();

  void prefetch_members() const {
    cache_.prefetch_members();
    outline_.prefetch_members();
    pending_writes_.prefetch_back();
  }

 private:
  struct Fragment {
    LogOutline outline;
    LogIndex last_index = 0;
  };

  size_t count_checkpoints(LogIndex max_index) const;
  void truncate_from(LogIndex index);
  /// Retention has expired the entries up to `last_removed_index`, which completes the history.
  void expire_oldest_checkpoint(Instant now);
  void advance_base(LogIndex last_removed_index);
  /// Copies the base and the fragments to state_, and returns that.
  const ReplicaState& update_stored_ranges();
  void write_state();

  // replica_log_history.cpp
  void skip_to(LogBase base);
  /// Returns the outline of the range that holds `entry`, or null.
  const LogOutline* find_outline(EntryId entry) const;
  void prepend_entries(const LogBase& base, const EncodedEntries& entries);

  LogStore& store_;
  ChannelId channel_;
  ChannelConfig config_;
  ReplicaState state_;

  EntryCache cache_;
  LogOutline outline_;
  std::vector<Fragment> fragments_;
  bool is_history_lost_ = false;

  LogIndex written_index_ = 0;
  LogIndex synced_index_ = 0;
  LogIndex trimmed_checkpoint_index_ = 0;
  Instant next_early_expiry_time_;
  /// When checkpoints were seen committed, and the latest one for which that was a retention time ago.
  std::deque<Indexed<Instant>> commit_times_;
  LogIndex expired_checkpoint_index_ = 0;
  SlidingWindow<Indexed<WriteTicket>> pending_writes_;
  WriteTicket state_ticket_ = 0;
  WriteTicket history_ticket_ = 0;
  WriteTicket last_ticket_ = 0;
  /// Counts truncations, which invalidate reads in progress. Reads also use it to detect destruction.
  std::shared_ptr<uint64_t> truncation_count_ = std::make_shared<uint64_t>();
};

}  // namespace tracksplit
