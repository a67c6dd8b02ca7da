#pragma once

#include <atomic>

#include "storage/disk_thread.h"
#include "storage/file.h"
#include "storage/segment_format.h"
#include "storage/write_ahead_log_options.h"

namespace tracksplit::storage {

/// Creates, recycles and deletes segment files on its own thread, ahead of the writer, so that a commit never
/// waits for a directory operation. Thread-safe.
class SegmentPool {
 public:
  /// Segments that are kept ready. They are also the reserve for state changes on a full disk.
  static constexpr size_t min_prepared_count = 3;

  /// `used` hold the log, in order; `unused` hold nothing. New segments are consecutive from `first_new`.
  SegmentPool(WriteAheadLogOptions options, const std::vector<SegmentId>& used,
              const std::vector<SegmentId>& unused, SegmentId first_new);
  ~SegmentPool();

  /// Waits for the next segment, whose name is durable. Returns nothing if the disk is full after
  /// cancel_waiting().
  std::optional<std::filesystem::path> take_next_segment();
  void cancel_waiting();
  /// Allows the reuse of all segments before `end_sequence`.
  void release_segments(SegmentSequence end_sequence);

  bool is_low_on_space() const { return is_low_on_space_.load(std::memory_order_relaxed); }
  size_t get_file_count() const;

 private:
  void run_maintenance();
  /// Performs the most urgent file operation with `lock` released. Returns false if there is none.
  bool perform_next_operation(std::unique_lock<std::mutex>& lock);
  /// Makes the next segment from the file `recycled`, or from a new file.
  void prepare_segment(std::optional<SegmentId> recycled, std::unique_lock<std::mutex>& lock);
  void delete_segment(SegmentId segment, std::unique_lock<std::mutex>& lock);
  void check_free_space(std::unique_lock<std::mutex>& lock);
  std::filesystem::path get_path(SegmentId segment) const;

  const WriteAheadLogOptions options_;
  const File directory_;

  mutable std::mutex mutex_;
  std::condition_variable work_condition_;
  std::condition_variable prepared_condition_;
  std::deque<SegmentId> used_;
  std::deque<SegmentId> prepared_;
  std::vector<SegmentId> unused_;
  SegmentId next_segment_;
  SegmentSequence release_end_sequence_ = 0;
  bool is_disk_full_ = false;
  bool is_waiting_cancelled_ = false;
  bool is_stopping_ = false;
  std::atomic<bool> is_low_on_space_ = false;
  std::jthread thread_;
};

}  // namespace tracksplit::storage
