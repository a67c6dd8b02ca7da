#pragma once

#include "base/core/lifetime.h"
#include "channel/merge/merge_state.h"
#include "channel/replication/stored_log.h"

namespace tracksplit {

/// Rebuilds a MergeState from a log, from memory or disk. The entries must not be truncated meanwhile.
class LogReplay {
 public:
  enum class Status : uint8_t { complete, in_progress, failed };

  /// Starts early enough to release each output's next bundle, through a checkpoint at or before `max_index`.
  /// `on_readable` runs when a disk read has finished. Returns null if retention has removed that bundle.
  static std::unique_ptr<LogReplay> create(const StoredLog& log, std::span<const BundleIndex> next_bundles,
                                           LogIndex max_index, std::function<void()> on_readable);

  LogReplay(const StoredLog& log, MergeState state, std::function<void()> on_readable)
      : log_(log), state_(std::move(state)), on_readable_(std::move(on_readable)) {}

  /// Applies one chunk of the entries up to `last_index`, or starts reading it.
  Status replay_through(LogIndex last_index, std::vector<Release>& releases);
  /// Repeats replay_through, without keeping its releases, until it must wait for the disk.
  Status replay_available(LogIndex last_index);
  /// Makes a complete replay leave the entries that it has read from disk in the cache of `log`.
  void fill_cache(ReplicaLog& log) {
    cached_log_ = &log;
    first_read_index_ = state_.get_next_index();
  }
  /// The next replay_through would start a disk read.
  bool needs_read(LogIndex last_index) const;
  bool is_reading() const { return is_reading_; }
  MergeState& get_state() { return state_; }

 private:
  const StoredLog& log_;
  MergeState state_;
  std::function<void()> on_readable_;
  bool is_reading_ = false;
  bool has_failed_ = false;
  /// Entries read from disk, from state_.get_next_index() on.
  EncodedEntries chunk_;
  ReplicaLog* cached_log_ = nullptr;
  LogIndex first_read_index_{};
  std::vector<EncodedEntries> read_chunks_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
