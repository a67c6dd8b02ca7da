#pragma once

#include <deque>

#include "adapters/storage/segment_format.h"

namespace tracksplit::storage {

/// Consecutive entries of a replica, stored in consecutive records of it within one segment. Only the last
/// record's address is kept in memory; the others are found through RecordHeader::previous.
struct Extent {
  LogIndex first_index{};
  LogAddress last_record = 0;
  uint32_t entry_count = 0;
  /// The size of the records when the extent was written; a truncation does not reduce it.
  uint32_t size = 0;

  LogIndex get_end_index() const { return first_index + entry_count; }
  bool operator==(const Extent&) const = default;
};

/// These limits bound the bytes and the dependent reads that the read of a single entry can cost.
inline constexpr size_t max_extent_size = size_t{256} << 10;
inline constexpr size_t max_extent_record_count = 64;

/// The segments of the log, oldest first, and how many bytes of each are still needed.
class SegmentTable {
 public:
  struct Segment {
    SegmentId id;
    /// For a recovered segment, the time of the recovery.
    Instant open_time;
    uint64_t live_size = 0;
    /// Of the records that were live before.
    uint64_t obsolete_size = 0;
  };

  void add_segment(SegmentId id, Instant now = {}) { segments_.push_back({id, now}); }
  void set_open_times(Instant now);
  void remove_oldest_segment();
  void add_live_size(LogAddress address, int64_t size_change);

  const std::deque<Segment>& get_segments() const { return segments_; }
  SegmentId get_segment_id(LogAddress address) { return find_segment(address).id; }
  uint64_t get_live_size() const { return live_size_; }
  uint64_t get_obsolete_size() const { return obsolete_size_; }

 private:
  Segment& find_segment(LogAddress address);

  std::deque<Segment> segments_;
  uint64_t live_size_ = 0;
  uint64_t obsolete_size_ = 0;
};

/// Locates the records of one replica. Writing and recovery apply the same records to it.
class ReplicaIndex {
 public:
  explicit ReplicaIndex(SegmentTable& segments) : segments_(segments) {}
  ReplicaIndex(const ReplicaIndex&) = delete;
  ReplicaIndex& operator=(const ReplicaIndex&) = delete;
  ~ReplicaIndex();

  void apply_descriptor(LogAddress address, const RecordHeader& header, ReplicaDescriptor descriptor);
  /// Applies an append or a relocation.
  void apply_entries(LogAddress address, const RecordHeader& header);
  /// Forgets where the entries in [first_index, end_index) are.
  void erase_extents(LogIndex first_index, LogIndex end_index);
  /// Ends the log before the first entry after the base that has no extent, and drops such fragments.
  void truncate_at_first_hole();

  /// Returns the extents of consecutive entries from `first_index`, up to about `max_size` bytes.
  std::vector<Extent> find_extents(LogIndex first_index, size_t max_size) const;
  /// Like find_extents, but backwards from `last_index`, to `first_index` at most.
  std::vector<Extent> find_last_extents(LogIndex first_index, LogIndex last_index, size_t max_size) const;
  /// In index order. The first may start with expired entries.
  const std::deque<Extent>& get_extents() const { return extents_; }
  const ReplicaDescriptor& get_descriptor() const { return descriptor_; }
  /// Zero if no descriptor was applied.
  LogAddress get_descriptor_address() const { return descriptor_address_; }
  LogAddress get_last_record() const { return last_record_; }
  LogIndex get_base_index() const { return descriptor_.state.base.last_removed.index; }
  /// No entry up to this index is retained.
  LogIndex get_expired_index() const {
    const auto& fragments = descriptor_.state.fragments;
    return fragments.empty() ? get_base_index() : fragments.front().base.last_removed.index;
  }
  LogIndex get_end_index() const { return end_index_; }
  /// The first index of any extent. It may have expired, because an extent is dropped only as a whole.
  LogIndex get_first_stored_index() const {
    return extents_.empty() ? end_index_ : extents_.front().first_index;
  }

 private:
  /// Returns the offset in extents_ of the first extent that ends after `index`.
  size_t find_extent_offset(LogIndex index) const;
  void truncate(LogIndex end_index);

  SegmentTable& segments_;
  LogAddress last_record_ = 0;
  LogIndex end_index_{1};
  /// The records in the last extent, or zero if the next append must start a new one.
  size_t open_record_count_ = 0;
  std::deque<Extent> extents_;
  ReplicaDescriptor descriptor_;
  LogAddress descriptor_address_ = 0;
  int64_t descriptor_size_ = 0;
};

}  // namespace tracksplit::storage
