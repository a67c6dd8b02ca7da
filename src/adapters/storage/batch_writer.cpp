#include "adapters/storage/batch_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/check.h"
#include "base/core/timing.h"

namespace tracksplit::storage {
namespace {

constexpr size_t batch_buffer_size = AlignedBuffer::huge_page_size;
constexpr size_t max_free_buffer_count = 3;
constexpr Duration slow_commit_threshold = default_timing.silence_timeout;
constexpr Duration buffering_duration = default_timing.get_stall_timeout();
/// Covers the votes and the first commits of a term.
constexpr Duration expedited_duration = default_timing.get_retry_delay();
/// Covers the next commit.
constexpr Duration bandwidth_shortage_duration = 4 * slow_commit_threshold;

Instant read_clock() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

}  // namespace

BatchWriter::BatchWriter(const WriteAheadLogOptions& options, SegmentPool& pool, SegmentId first_segment,
                         std::function<void()> on_synced)
    : segment_size_(options.segment_size),
      min_commit_interval_(options.min_commit_interval),
      small_commit_interval_(options.small_commit_interval),
      small_commit_size_(options.small_commit_size),
      pool_(pool),
      on_synced_(std::move(on_synced)),
      end_address_(make_address(first_segment.sequence, 0)),
      segment_(first_segment),
      last_start_time_(read_clock() - std::max(min_commit_interval_, small_commit_interval_)),
      synced_address_(end_address_),
      thread_(start_disk_thread("wal-commit", [this] { run_commits(); })) {}

BatchWriter::~BatchWriter() {
  pool_.cancel_waiting();
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

LogAddress BatchWriter::add_record(const RecordHeader& header, std::span<const Bytes> body) {
  const size_t size = sizeof header + header.body_size;
  const std::lock_guard lock(mutex_);
  uint8_t* cursor = reserve_record(size);
  std::memcpy(cursor, &header, sizeof header);
  cursor += sizeof header;
  for (const Bytes& slice : body) cursor = std::copy_n(slice.data(), slice.size(), cursor);
  return end_address_ - size;
}

void BatchWriter::request_commit() {
  std::unique_lock lock(mutex_);
  const bool needs_wakeup = is_idle_ || is_commit_urgent();
  lock.unlock();
  if (needs_wakeup) condition_.notify_one();
}

void BatchWriter::expedite_commits() {
  const std::lock_guard lock(mutex_);
  expedited_end_time_ = read_clock() + expedited_duration;
}

void BatchWriter::extend_buffered_writes() { buffering_end_time_ = read_clock() + buffering_duration; }

Duration BatchWriter::measure_sync_delay() {
  if (const Duration time = min_commit_time_.exchange(Duration::max()); time != Duration::max()) return time;
  const Duration running_time = read_clock() - commit_start_time_.load();
  return std::max(running_time, last_commit_time_.load());
}

DiskThroughput BatchWriter::estimate_throughput() {
  const std::lock_guard lock(mutex_);
  return bandwidth_estimator_.estimate_throughput(read_clock());
}

uint8_t* BatchWriter::reserve_record(size_t size) {
  if (is_segment_closed_ || pending_batches_.empty() ||
      pending_batches_.back().size + size > pending_batches_.back().max_size) {
    open_batch(size);
  }
  Batch& batch = pending_batches_.back();
  batch.size += size;
  added_size_ += size;
  end_address_ = batch.address + batch.size;
  return batch.buffer.data() + batch.size - size;
}

void BatchWriter::open_batch(size_t record_size) {
  const size_t min_size = align_to_block(sizeof(BatchHeader) + record_size);
  TRACKSPLIT_CHECK(min_size <= max_segment_size);
  LogAddress address = align_to_block(end_address_);
  // A record that is larger than a segment gets one of its own, and extends the file.
  const bool is_full =
      std::exchange(is_segment_closed_, false) || get_offset(address) + min_size > segment_size_;
  if (is_full && get_offset(address) != 0) {
    address = make_address(get_sequence(address) + 1, 0);
  }
  Batch& batch = pending_batches_.emplace_back(Batch{
      .address = address,
      .size = sizeof(BatchHeader),
      .max_size = std::max(min_size, std::min(batch_buffer_size, segment_size_ - get_offset(address))),
  });
  if (batch.max_size <= batch_buffer_size && !free_buffers_.empty()) {
    batch.buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  } else {
    batch.buffer = AlignedBuffer(std::max(batch.max_size, batch_buffer_size));
  }
}

bool BatchWriter::is_commit_urgent() const {
  if (pending_batches_.empty()) return false;
  return pending_batches_.size() > 1 || pending_batches_.front().size >= small_commit_size_ ||
         last_start_time_ < expedited_end_time_;
}

void BatchWriter::take_due_batches(std::vector<Batch>& batches) {
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, last_start_time_ + small_commit_interval_,
                        [this] { return is_stopping_ || is_commit_urgent(); });
  is_idle_ = true;
  condition_.wait(lock, [this] { return is_stopping_ || !pending_batches_.empty(); });
  is_idle_ = false;
  if (pending_batches_.empty()) return;
  lock.unlock();
  std::this_thread::sleep_until(last_start_time_ + min_commit_interval_);
  lock.lock();
  batches.swap(pending_batches_);
  last_start_time_ = read_clock();
}

void BatchWriter::run_commits() {
  std::vector<Batch> batches;
  while (true) {
    take_due_batches(batches);
    if (batches.empty()) return;
    for (auto first = batches.begin(); first != batches.end();) {
      const auto end = std::find_if(first + 1, batches.end(),
                                    [](const Batch& batch) { return get_offset(batch.address) == 0; });
      if (!commit_batches({first, end}, end == batches.end())) return;
      first = end;
    }
    {
      const std::lock_guard lock(mutex_);
      for (Batch& batch : batches) {
        if (batch.buffer.size() == batch_buffer_size && free_buffers_.size() < max_free_buffer_count) {
          free_buffers_.push_back(std::move(batch.buffer));
        }
      }
    }
    batches.clear();
  }
}

void BatchWriter::report_sync(LogAddress end_address, size_t record_size_sum) {
  ++sync_count_;
  synced_size_ += record_size_sum;
  synced_address_ = end_address;
  on_synced_();
}

bool BatchWriter::commit_batches(std::span<Batch> batches, bool is_last_of_round) {
  const Instant start_time = read_clock();
  commit_start_time_ = start_time;
  const bool starts_segment = get_offset(batches.front().address) == 0;
  if (starts_segment) {
    const auto path = pool_.take_next_segment();
    if (!path) return false;
    path_ = *path;
    segment_.sequence = get_sequence(batches.front().address);
  }
  // Batches fill whole blocks and each is synced before the next, so both kinds of write can share a file.
  const bool is_buffered = start_time < buffering_end_time_.load();
  if (std::exchange(is_file_buffered_, is_buffered) != is_buffered || starts_segment) {
    file_ = File(path_, is_buffered ? O_WRONLY : O_WRONLY | O_DIRECT);
  }
  const Instant write_start_time = read_clock();
  size_t record_size_sum = 0;
  for (Batch& batch : batches) {
    seal_batch(segment_, get_offset(batch.address), {batch.buffer.data(), batch.size});
    file_.write_at(get_offset(batch.address), {batch.buffer.data(), align_to_block(batch.size)});
    record_size_sum += batch.size - sizeof(BatchHeader);
  }
  const Instant sync_start_time = read_clock();
  const LogAddress end_address = batches.back().address + batches.back().size;
  // A commit that spans two segments needs two syncs. On a slow disk they run in parallel.
  if (!is_last_of_round && !overlapping_sync_.joinable() &&
      last_commit_time_.load() > slow_commit_threshold) {
    overlapping_sync_ =
        start_disk_thread("wal-sync", [=, this, file = std::make_shared<File>(std::move(file_))] {
          file->sync_data();
          report_sync(end_address, record_size_sum);
        });
    return true;
  }
  file_.sync_data();
  if (overlapping_sync_.joinable()) overlapping_sync_.join();
  const Instant end_time = read_clock();
  report_sync(end_address, record_size_sum);

  const Duration commit_time = end_time - start_time;
  last_commit_time_ = commit_time;
  const size_t commit_size = end_address - batches.front().address;
  if (bandwidth_detector_.add_commit(commit_size, end_time - write_start_time))
    bandwidth_shortage_end_time_ = end_time + bandwidth_shortage_duration;
  {
    const std::lock_guard lock(mutex_);
    bandwidth_estimator_.add_commit(end_time, commit_size, end_time - write_start_time);
  }
  if (commit_time < min_commit_time_.load()) min_commit_time_ = commit_time;
  commit_start_time_ = Instant::max();
  commit_time_us_ += commit_time.count();
  if (commit_time > max_commit_time_.load()) max_commit_time_ = commit_time;
  if (commit_time > slow_commit_threshold) {
    spdlog::warn("slow log commit: size={} segment_wait_ms={} write_ms={} sync_ms={}", record_size_sum,
                 (write_start_time - start_time) / 1ms, (sync_start_time - write_start_time) / 1ms,
                 (end_time - sync_start_time) / 1ms);
  }
  return true;
}

}  // namespace tracksplit::storage
