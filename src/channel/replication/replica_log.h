#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <memory>

#include "base/core/parameter_change.h"
#include "base/core/payload_copies.h"
#include "base/core/reservation.h"
#include "channel/replication/entry_cache.h"
#include "channel/replication/log_outline.h"
#include "channel/replication/log_store.h"
#include "protocol/peer/replication_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// What a reader of a log's stored entries needs, as of one moment.
struct LogSummary {
  /// In the store.
  ChannelId id = ChannelId::none;
  ChannelConfig config;
  LogOutline outline;
  /// It has been written.
  LogIndex commit_index{};

  uint32_t get_generation() const { return get_generation_number(outline.get_entry_term(commit_index)); }
};

/// Without `state`, the entries replace those from `first_index` on. With it they are history, or none.
struct LogWrite {
  LogIndex first_index{};
  EncodedEntries entries;
  std::unique_ptr<ReplicaState> state;
  /// The entries only take the place of their own unreadable copies.
  bool is_rewrite = false;
  /// If set, `state` replaces the whole replica, which this describes.
  std::unique_ptr<LogSummary> discarded_log;
};

/// One replica's entries, term and vote, without I/O: it keeps recent entries in memory and queues its
/// writes. Consensus sees the consecutive entries after the base. The base moves forward with retention and
/// when the replica skips to the head of a leader's log, and back as the skipped history arrives.
class ReplicaLog {
 public:
  explicit ReplicaLog(StoredReplica stored);
  /// For reading only.
  explicit ReplicaLog(LogSummary summary);

  LogSummary summarize_log() const;

  ChannelId get_channel() const { return channel_; }
  const ChannelConfig& get_config() const { return config_; }
  void update_config(const ChannelConfig& config) {
    adopt_reservation(config_, config);
    adopt_parameters(config_, config);
    payload_copy_count_ = std::max(payload_copy_count_, count_payload_copies(config));
  }
  size_t get_payload_copy_count() const { return payload_copy_count_; }
  /// Only some voters are holders.
  bool has_standbys() const { return payload_copy_count_ < replication_factor; }
  const ReplicaState& get_state() const { return state_; }
  LogIndex get_base_index() const { return outline_.get_base_index(); }
  LogIndex get_last_index() const { return cache_.get_end_index() - 1; }
  LogIndex get_commit_index() const { return commit_index_; }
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
  /// Returns the start of the head: the index after which a replica needs every entry in order to lead.
  LogIndex find_head_base() const { return find_replay_base(commit_index_, 1); }
  /// False while the replica lacks entries that each of its checkpoints needs.
  bool has_head() const {
    return find_checkpoint(std::numeric_limits<BundleIndex>::max(), get_last_index()).has_value();
  }
  /// The log began shortly before a takeover, and lacks entries that the viewers may need to resume after it.
  bool lacks_entries_before_takeover() const;
  /// The checkpoints from which the log can be replayed span at least `duration` of output.
  bool spans_output(Duration duration) const;
  bool is_head_damaged() const { return !damage_.empty() && damage_.back().last_index > find_head_base(); }
  bool has_stream_end() const {
    return !outline_.get_checkpoints().empty() && outline_.get_checkpoints().back().value.has_stream_end;
  }
  /// The highest index that the checkpoints prove committed.
  LogIndex get_recorded_commit_index() const;
  /// The number of the generation of the last entry.
  uint32_t get_generation() const { return get_generation_number(get_last_entry().term); }
  /// Lets the receiver start its log with `suffix`, unless that omits an entry after `max_index`, which must
  /// be committed.
  void allow_skip(LogSuffix& suffix, LogIndex max_index) const;
  /// Returns the latest checkpoint up to `max_index` from which a replay releases `bundle`, zero for the
  /// start of the log, or nothing if that bundle is not on this disk.
  std::optional<LogIndex> find_checkpoint(BundleIndex bundle, LogIndex max_index) const;
  const CheckpointRecord& get_checkpoint(LogIndex index) const;

  bool is_cached(LogIndex index) const { return index >= cache_.get_first_index(); }
  /// `blocks` must be this log's entries from `first_index` on.
  void extend_cache(LogIndex first_index, std::vector<EncodedEntries> blocks) {
    cache_.prepend(first_index, std::move(blocks));
  }
  /// A truncation invalidates the reads in progress.
  uint64_t get_truncation_count() const { return truncation_count_; }
  /// Returns cached entries from `first_index`, which may be one past the end.
  LogSuffix get_cached_suffix(LogIndex first_index, size_t max_size) const;
  /// Returns about the last `max_size` bytes of the head up to `last_index`, as far as they are cached.
  std::vector<LogEntry> get_cached_head(LogIndex last_index, size_t max_size) const {
    return cache_.get_last_entries(find_head_base() + 1, last_index, max_size);
  }
  /// Returns the suffix without entries that starts at `first_index`.
  LogSuffix get_empty_suffix(LogIndex first_index) const;

  /// Some retained history is not on this disk yet, and another node may hold it.
  bool is_history_pending() const {
    return (state_.is_history_missing && !is_history_lost_) || has_unsynced_history();
  }
  bool has_unsynced_history() const { return synced_write_count_ < history_write_count_; }
  /// Returns the outline of the log or the fragment that holds `entry`, or null.
  const LogOutline* find_outline(EntryId entry) const;
  /// `entries` end with `last_entry`, or are none.
  HistoryReply make_history_reply(EntryId last_entry, std::span<const LogEntry> entries, Instant now) const;
  /// Ignores a `reply` that does not end at the base.
  void add_history(const HistoryReply& reply, Instant now);
  /// Deletes all entries, which must be committed. For elections, the log still ends with its last one.
  void release_entries();
  /// Drops the fragments that end at or before `index`.
  void expire_fragments(LogIndex index);
  /// Retention has expired all entries up to the base.
  void complete_history() { advance_base(get_base_index()); }
  /// `is_lost` says that no node holds the entry at the base.
  void set_history_lost(bool is_lost) { is_history_lost_ = is_lost; }

  /// The disk cannot read the entries of `range`.
  void add_damage(LogRange range);
  /// Forgets the damage of entries that the log no longer has, and returns the rest in index order.
  const std::vector<LogRange>& update_damage();
  bool is_damaged(LogIndex index) const;
  /// Rewrites the damaged entries that `reply` contains. Returns false if there are none.
  bool repair_damage(const HistoryReply& reply);

  void set_term(Term term, NodeId voted_for);
  void append(const LogEntry& entry);
  /// Makes the log agree with `suffix`, which is from a log of `generation`. Returns false if it lacks the
  /// preceding entry. A later generation overwrites nothing: the entries are discarded as a whole first.
  bool merge_suffix(LogSuffix suffix, uint32_t generation = 0);
  /// Removes the entries from `index` on, and all others if they have no head then.
  void cut_entries(LogIndex index);
  /// Empties the log, and keeps the term and the vote. The owner archives the entries.
  void discard_entries();
  void advance_commit_index(LogIndex index) { commit_index_ = std::max(commit_index_, index); }
  /// Drops entries from memory, and those older than the retention time from the log.
  void trim_entries(Instant now);
  /// Shortens the retention, step by step. Call it while the disk is low on space.
  void expire_oldest_checkpoint(Instant now);

  /// Queues the writes of the entries that were added since the last call.
  void write_new_entries();
  /// Passes the queued writes to `submit`, which must make them durable in that order.
  template <class Submit>
  void take_writes(Submit submit) {
    for (const LogWrite& write : queued_writes_) submit(write);
    queued_writes_.clear();
  }
  /// The first `count` writes of this object are durable.
  void set_synced_write_count(uint64_t count);
  bool is_state_synced() const { return synced_write_count_ >= state_write_count_; }
  LogIndex get_synced_index() const { return synced_index_; }

  void prefetch_members() const {
    cache_.prefetch_members();
    outline_.prefetch_members();
    pending_writes_.prefetch_back();
  }

 protected:
  const std::vector<LogRange>& get_damage() const { return damage_; }

 private:
  struct Fragment {
    LogOutline outline;
    LogIndex last_index{};
  };

  /// Returns the index before the entries that the last `checkpoint_count` checkpoints up to `max_index`
  /// need.
  LogIndex find_replay_base(LogIndex max_index, size_t checkpoint_count) const;
  /// Returns the index before the entries that a live viewer with `delay` needs in order to resume.
  LogIndex find_resume_base(Duration delay) const;
  void trim_cache();
  size_t count_checkpoints(LogIndex max_index) const;
  /// Whether a merge of `suffix` would skip or overwrite entries.
  bool is_replaced_by(const LogSuffix& suffix) const;
  void truncate_from(LogIndex index);
  /// Retention has expired the entries up to `last_removed_index`, which completes the history.
  void advance_base(LogIndex last_removed_index);
  /// Each returns the number of writes so far.
  uint64_t queue_write(LogWrite write);
  uint64_t write_state(LogIndex first_history_index = {}, const EncodedEntries& history = {});

  // replica_log_history.cpp
  void skip_to(LogBase base);
  void prepend_entries(const LogBase& base, const EncodedEntries& entries);

  ChannelId channel_;
  ChannelConfig config_;
  size_t payload_copy_count_ = count_payload_copies(config_);
  ReplicaState state_;

  EntryCache cache_;
  LogOutline outline_;
  std::vector<Fragment> fragments_;
  bool is_history_lost_ = false;
  /// Disjoint, and in index order.
  std::vector<LogRange> damage_;

  LogIndex commit_index_{};
  LogIndex written_index_{};
  LogIndex synced_index_{};
  LogIndex trimmed_checkpoint_index_{};
  Instant next_early_expiry_time_;
  /// When checkpoints were seen committed, and the latest one for which that was a retention time ago.
  std::deque<Indexed<Instant>> commit_times_;
  LogIndex expired_checkpoint_index_{};
  uint64_t truncation_count_ = 0;

  boost::container::small_vector<LogWrite, 1> queued_writes_;
  uint64_t write_count_ = 0;
  uint64_t synced_write_count_ = 0;
  /// The write counts at which entries, the term and vote, and the history become durable.
  SlidingWindow<Indexed<uint64_t>> pending_writes_;
  uint64_t state_write_count_ = 0;
  uint64_t history_write_count_ = 0;
  /// While history is unsynced, the entries up to here cannot be read.
  LogIndex unsynced_history_index_{};
};

}  // namespace tracksplit
