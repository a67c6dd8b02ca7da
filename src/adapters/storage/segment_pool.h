#pragma once

#include <atomic>

#include "adapters/storage/disk_thread.h"
#include "adapters/storage/file.h"
#include "adapters/storage/segment_format.h"
#include "adapters/storage/write_ahead_log_options.h"

namespace tracksplit::storage {

/// Creates, recycles, erases and deletes segment files on its own thread, ahead of the writer, so that a
/// commit never waits for a directory operation. Thread-safe.
class SegmentPool {
 public:
  /// Segments that are kept ready after the one that takes records, so that a disk which fills suddenly can
  /// still store the records that free space.
  static constexpr int64_t min_prepared_count = 4;

  /// `used` hold the log, in order; `unused` hold nothing. New segments are consecutive from `first_new`.
  SegmentPool(WriteAheadLogOptions options, const std::vector<SegmentId>& used,
              const std::vector<SegmentId>& unused, SegmentId first_new);
  ~SegmentPool();

  /// Records are now added to segment `sequence`. The commit thread takes it later.
  void open_segment(SegmentSequence sequence);
  /// Waits for the next segment, whose name is durable. Returns nothing if the disk is full after
  /// cancel_waiting().
  std::optional<std::filesystem::path> take_next_segment();
  void cancel_waiting();
  /// Erases what a recycled file held after `end_address`, the synced end of a segment that was closed early.
  void erase_tail(LogAddress end_address);
  /// Allows the reuse of all segments before `end_sequence`.
  void release_segments(SegmentSequence end_sequence);

  /// The segments after the open one that exist or fit above min_free_size. Negative if the open one does
  /// not.
  int64_t count_spare_segments() const {
    return static_cast<int64_t>(limit_sequence_.load(std::memory_order_relaxed) -
                                open_sequence_.load(std::memory_order_relaxed)) -
           1;
  }
  /// Whether the open segment is a recycled file that was taken before it was erased.
  bool has_stale_tail() const { return stale_sequence_ == open_sequence_; }
  size_t get_file_count() const;

 private:
  using Clock = std::chrono::steady_clock;
  struct PreparedSegment {
    SegmentId id;
    /// Empty if the file holds no old records.
    std::optional<Clock::time_point> erase_time;
  };

  void run_maintenance();
  /// Performs the most urgent file operation with `lock` released. Returns false if there is none.
  bool perform_next_operation(std::unique_lock<std::mutex>& lock);
  int64_t count_prepared_segments() const;
  /// Makes the next segment from the file `recycled`, or from a new file.
  void prepare_segment(std::optional<SegmentId> recycled, std::unique_lock<std::mutex>& lock);
  /// Returns false if nothing is due.
  bool erase_next_range(std::unique_lock<std::mutex>& lock);
  void erase_range(SegmentId segment, size_t offset, std::unique_lock<std::mutex>& lock);
  void delete_segment(SegmentId segment, std::unique_lock<std::mutex>& lock);
  /// Returns how many more segments fit above min_free_size.
  uint64_t count_new_files(std::unique_lock<std::mutex>& lock) const;
  void check_free_space(std::unique_lock<std::mutex>& lock);
  std::filesystem::path get_path(SegmentId segment) const;

  const WriteAheadLogOptions options_;
  const File directory_;

  mutable std::mutex mutex_;
  std::condition_variable work_condition_;
  std::condition_variable prepared_condition_;
  std::deque<SegmentId> used_;
  std::deque<PreparedSegment> prepared_;
  std::vector<SegmentId> unused_;
  std::deque<LogAddress> stale_tails_;
  SegmentId next_segment_;
  SegmentSequence release_end_sequence_ = 0;
  /// The writer must not take this segment yet.
  SegmentSequence erasing_sequence_ = 0;
  bool is_disk_full_ = false;
  bool is_at_size_limit_ = false;
  bool is_waiting_cancelled_ = false;
  bool is_stopping_ = false;
  std::atomic<SegmentSequence> open_sequence_;
  /// The first segment for which there is no space.
  std::atomic<SegmentSequence> limit_sequence_ = 0;
  std::atomic<SegmentSequence> stale_sequence_ = 0;
  std::jthread thread_;
};

}  // namespace tracksplit::storage
