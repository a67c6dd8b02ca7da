#pragma once

#include "base/core/sliding_window.h"
#include "protocol/stored/encoded_entries.h"

namespace tracksplit {

/// The last entries of a log, in the blocks in which they were appended.
class EntryCache {
 public:
  explicit EntryCache(LogIndex first_index) : first_index_(first_index), end_index_(first_index) {}

  LogIndex get_first_index() const { return first_index_; }
  LogIndex get_end_index() const { return end_index_ + open_block_.get_entry_count(); }

  void append(const LogEntry& entry);
  void append(EncodedEntries entries);
  /// `blocks` are consecutive from `first_index`, and are ignored unless they reach the cached entries.
  void prepend(LogIndex first_index, std::vector<EncodedEntries> blocks);
  /// Returns about `max_size` bytes of entries from `first_index`, which must be cached or the end.
  EncodedEntries get_entries(LogIndex first_index, size_t max_size) const;
  /// Returns about the last `max_size` bytes of the cached entries from `first_index` to `last_index`.
  std::vector<LogEntry> get_last_entries(LogIndex first_index, LogIndex last_index, size_t max_size) const;
  /// Removes the entries at and after `index`, which becomes the end even if it is not cached.
  void truncate(LogIndex index);
  /// Removes the blocks that hold only entries before `index`.
  void drop_before(LogIndex index);
  /// Keeps at most `max_size` bytes of the blocks that hold only entries before `index`. It copies those,
  /// because a block can share receive buffers that hold mostly other channels' data.
  void compact_before(LogIndex index, size_t max_size);
  void prefetch_members() const {
    blocks_.prefetch_back();
    open_block_.prefetch_end();
  }

 private:
  struct Block {
    LogIndex first_index{};
    EncodedEntries entries;
    bool is_copied = false;

    LogIndex get_end_index() const { return first_index + entries.count; }
  };

  void seal_open_block() const;

  LogIndex first_index_;
  // Reads seal the open block, which does not change the content.
  mutable SlidingWindow<Block> blocks_;
  /// The end of blocks_.
  mutable LogIndex end_index_;
  mutable EntryEncoder open_block_;
};

}  // namespace tracksplit
