#pragma once

#include <deque>
#include <memory>

#include "protocol/replication_messages.h"
#include "replication/entry_cache.h"
#include "storage/log_store.h"

namespace tracksplit {

/// One replica's entries, term and vote. Recent entries stay in memory; the rest are read from the store.
class ReplicaLog {
 public:
  using SuffixHandler = std::function<void(LogSuffix)>;

  ReplicaLog(LogStore& store, StoredReplica stored);

  /// Writes a new, empty replica to `store`.
  static StoredReplica create(LogStore& store, ChannelId channel, const ChannelConfig& config,
                              const ReplicaState& state);

  ChannelId get_channel() const { return channel_; }
  const ChannelConfig& get_config() const { return config_; }
  const ReplicaState& get_state() const { return state_; }
  LogIndex get_base_index() const { return state_.base.last_removed.index; }
  LogIndex get_last_index() const { return cache_.get_end_index() - 1; }
  EntryId get_last_entry() const { return {get_entry_term(get_last_index()), get_last_index()}; }
  /// `index` must be from the base to the last entry.
  Term get_entry_term(LogIndex index) const;
  /// Returns the last entry with an index and a term no greater than those of `limit`, or zero if retention
  /// has removed it. No later entry can match a log that ends with `limit`.
  EntryId find_possible_match(EntryId limit) const;

  const Membership& get_membership() const { return get_membership_at(get_last_index()); }
  /// The index of the entry that holds get_membership(), or the base.
  LogIndex get_membership_index() const;
  const Membership& get_membership_at(LogIndex index) const;
  /// What its leader had committed when it appended the latest membership: the previous membership, and the
  /// start of its own term.
  EntryId get_commit_before_membership() const;
  /// Returns the latest checkpoint up to `max_index` from which a replay releases `bundle`, zero for the
  /// start of the log, or nothing if retention has removed that bundle.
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
    prefetch_elements(term_starts_);
    prefetch_elements(memberships_);
    pending_writes_.prefetch_back();
  }

 private:
  template <class Value>
  struct Indexed {
    LogIndex index = 0;
    Value value;
  };

  void index_entry(LogIndex index, const LogEntry& entry);
  void truncate_from(LogIndex index);
  void reset(LogBase base);
  void advance_base(LogIndex last_removed_index);
  void write_state();

  LogStore& store_;
  ChannelId channel_;
  ChannelConfig config_;
  ReplicaState state_;

  EntryCache cache_;
  std::vector<Indexed<Term>> term_starts_;
  std::vector<Indexed<Membership>> memberships_;
  std::deque<Indexed<CheckpointRecord>> checkpoints_;

  LogIndex written_index_ = 0;
  LogIndex synced_index_ = 0;
  LogIndex trimmed_checkpoint_index_ = 0;
  /// When checkpoints were seen committed, and the latest one for which that was a retention time ago.
  std::deque<Indexed<Instant>> commit_times_;
  LogIndex expired_checkpoint_index_ = 0;
  SlidingWindow<Indexed<WriteTicket>> pending_writes_;
  WriteTicket state_ticket_ = 0;
  WriteTicket last_ticket_ = 0;
  /// Counts truncations, which invalidate reads in progress. Reads also use it to detect destruction.
  std::shared_ptr<uint64_t> truncation_count_ = std::make_shared<uint64_t>();
};

}  // namespace tracksplit
