#pragma once

#include "adapters/storage/replica_index.h"
#include "adapters/storage/write_ahead_log_options.h"

namespace tracksplit::storage {

/// Decides when a log is short of space, closes its open segment early, and empties its oldest one.
/// `spare_count` is the number of segments that the log can still open.
class ReclamationPolicy {
 public:
  ReclamationPolicy(const WriteAheadLogOptions& options, const SegmentTable& segments)
      : options_(options), table_(segments) {}

  void add_retention(Duration retention) { max_retention_ = std::max(max_retention_, retention); }

  /// Only the space for votes, removals and retention remains.
  static bool is_full(int64_t spare_count) { return spare_count < 2; }
  /// A full log still has the rest of its open segment for channels that end.
  static bool has_reserve(int64_t spare_count) { return !is_full(spare_count + 1); }
  bool is_low_on_space(int64_t spare_count) const;
  /// The bytes of entries that the log can retain without becoming low on space.
  uint64_t compute_capacity(int64_t spare_count) const;
  /// The bytes of entries that it can retain without becoming full.
  uint64_t compute_max_size(int64_t spare_count) const;

  /// Only whole segments are erased. A log with little traffic therefore closes its open segment after a time
  /// limit, or expired entries would stay on disk.
  bool should_close_segment(Instant now, int64_t spare_count) const;
  bool should_relocate(Instant now, int64_t spare_count) const;

 private:
  /// The bytes of entries that the log holds once it has opened `added_count` more segments.
  uint64_t compute_entry_size(int64_t added_count) const;
  /// Bounds the number of mostly empty files for any retention.
  Duration get_segment_duration() const { return std::max(options_.erase_delay, max_retention_ / 8); }

  const WriteAheadLogOptions& options_;
  const SegmentTable& table_;
  Duration max_retention_{};
};

}  // namespace tracksplit::storage
