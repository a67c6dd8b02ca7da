#pragma once

#include "adapters/storage/bandwidth_detector.h"
#include "adapters/storage/bandwidth_estimator.h"
#include "adapters/storage/segment_pool.h"

namespace tracksplit::storage {

/// Group commit. One thread adds records to the open batch and learns their addresses at once; the commit
/// thread takes everything that has accumulated, checksums it, writes it and syncs it.
class BatchWriter {
 public:
  /// Writes from the start of `first_segment`. `on_synced` runs on a disk thread after each sync.
  BatchWriter(const WriteAheadLogOptions& options, SegmentPool& pool, SegmentId first_segment,
              std::function<void()> on_synced);
  /// Commits the remaining records, unless the disk is full.
  ~BatchWriter();

  /// Adds a record whose `body` slices have `header.body_size` bytes in all. Returns its address.
  LogAddress add_record(const RecordHeader& header, std::span<const Bytes> body);
  /// Makes the next record start a new segment.
  void close_segment() { is_segment_closed_ = true; }
  /// Wakes the commit thread if necessary. Calling it once after many records puts them in one batch.
  void request_commit();
  /// Suspends `small_commit_interval` for the duration of an election.
  void expedite_commits();

  /// For the next second, writes stay in the page cache. That doubles the commit thread's CPU time, but a
  /// replica is read back several times faster (journal/log-reads.md).
  void extend_buffered_writes();

  /// The end of the last record. Only for the thread that adds records, as is get_unsynced_size().
  LogAddress get_end_address() const { return end_address_; }
  size_t get_unsynced_size() const { return added_size_ - get_synced_size(); }
  LogAddress get_synced_address() const { return synced_address_.load(); }
  uint64_t get_synced_size() const { return synced_size_.load(std::memory_order_relaxed); }
  uint64_t get_sync_count() const { return sync_count_.load(std::memory_order_relaxed); }
  /// The total time spent in writes and syncs.
  Duration get_commit_time() const { return Duration(commit_time_us_.load(std::memory_order_relaxed)); }
  Duration get_max_commit_time() const { return max_commit_time_.load(std::memory_order_relaxed); }
  /// Returns the duration of the shortest commit since the previous call, so that a burst of writes does not
  /// make the disk look slow. Without one, that of the latest commit or the one in progress.
  Duration measure_sync_delay();
  DiskThroughput estimate_throughput();
  /// The shortage does not expire during a commit, which on such a disk can take seconds.
  bool lacks_bandwidth(Instant now) const {
    return std::min(now, commit_start_time_.load()) < bandwidth_shortage_end_time_.load();
  }

 private:
  struct Batch {
    LogAddress address = 0;
    size_t size = 0;
    size_t max_size = 0;
    AlignedBuffer buffer;
  };

  uint8_t* reserve_record(size_t size);
  void open_batch(size_t record_size);
  /// The pending records need not wait for `small_commit_interval`. Requires mutex_.
  bool is_commit_urgent() const;
  /// Waits until the next commit is due and moves its batches to `batches`, which stays empty at a stop.
  void take_due_batches(std::vector<Batch>& batches);
  void run_commits();
  /// Writes and syncs batches of one segment. Returns false if the log closes before a segment is available.
  bool commit_batches(std::span<Batch> batches, bool is_last_of_round);
  void report_sync(LogAddress end_address, size_t record_size_sum);

  const size_t segment_size_;
  const Duration min_commit_interval_;
  const Duration small_commit_interval_;
  const size_t small_commit_size_;
  SegmentPool& pool_;
  const std::function<void()> on_synced_;

  // Owned by the thread that adds records.
  LogAddress end_address_;
  uint64_t added_size_ = 0;
  bool is_segment_closed_ = false;

  // Owned by the commit thread.
  SegmentId segment_;
  std::filesystem::path path_;
  File file_;
  bool is_file_buffered_ = false;
  BandwidthDetector bandwidth_detector_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Batch> pending_batches_;
  std::vector<AlignedBuffer> free_buffers_;
  Instant last_start_time_;
  Instant expedited_end_time_;
  BandwidthEstimator bandwidth_estimator_;
  /// The commit thread waits without a timeout.
  bool is_idle_ = false;
  bool is_stopping_ = false;

  std::atomic<Instant> buffering_end_time_{Instant()};
  std::atomic<Instant> bandwidth_shortage_end_time_{Instant()};
  std::atomic<LogAddress> synced_address_;
  std::atomic<uint64_t> synced_size_ = 0;
  std::atomic<uint64_t> sync_count_ = 0;
  std::atomic<int64_t> commit_time_us_ = 0;
  std::atomic<Duration> max_commit_time_{0us};
  std::atomic<Duration> last_commit_time_{0us};
  std::atomic<Duration> min_commit_time_{Duration::max()};
  /// The maximum while no commit is in progress.
  std::atomic<Instant> commit_start_time_{Instant::max()};
  /// The sync of the previous segment, while it runs beside that of the current one.
  std::jthread overlapping_sync_;
  std::jthread thread_;
};

}  // namespace tracksplit::storage
