#include "adapters/storage/segment_pool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

namespace tracksplit::storage {
namespace {

constexpr Duration space_check_interval = 100ms;

bool is_space_error(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

SegmentPool::SegmentPool(WriteAheadLogOptions options, const std::vector<SegmentId>& used,
                         const std::vector<SegmentId>& unused, SegmentId first_new)
    : options_(std::move(options)),
      directory_(options_.directory, O_RDONLY | O_DIRECTORY),
      used_(used.begin(), used.end()),
      unused_(unused),
      next_segment_(first_new),
      open_sequence_(first_new.sequence) {
  // Unused files may have the sequence numbers of new segments, so they go before anything is written. This
  // also reports an unwritable directory to the caller.
  std::unique_lock lock(mutex_);
  while (perform_next_operation(lock)) continue;
  // The free space is checked after the first segments are prepared, so that they exist even on a disk with
  // less than min_free_size.
  check_free_space(lock);
  thread_ = start_disk_thread("wal-segments", [this] { run_maintenance(); });
}

SegmentPool::~SegmentPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  work_condition_.notify_one();
}

void SegmentPool::open_segment(SegmentSequence sequence) {
  const std::lock_guard lock(mutex_);
  open_sequence_ = sequence;
  work_condition_.notify_one();
}

std::optional<std::filesystem::path> SegmentPool::take_next_segment() {
  std::unique_lock lock(mutex_);
  prepared_condition_.wait(lock, [this] {
    return prepared_.empty() ? is_waiting_cancelled_ && is_disk_full_
                             : prepared_.front().id.sequence != erasing_sequence_;
  });
  if (prepared_.empty()) return std::nullopt;
  used_.push_back(prepared_.front().id);
  if (prepared_.front().erase_time) stale_sequence_ = used_.back().sequence;
  prepared_.pop_front();
  return get_path(used_.back());
}

void SegmentPool::cancel_waiting() {
  const std::lock_guard lock(mutex_);
  is_waiting_cancelled_ = true;
  prepared_condition_.notify_one();
}

void SegmentPool::erase_tail(LogAddress end_address) {
  const std::lock_guard lock(mutex_);
  stale_tails_.push_back(end_address);
  work_condition_.notify_one();
}

void SegmentPool::release_segments(SegmentSequence end_sequence) {
  const std::lock_guard lock(mutex_);
  release_end_sequence_ = end_sequence;
  work_condition_.notify_one();
}

size_t SegmentPool::get_file_count() const {
  const std::lock_guard lock(mutex_);
  return used_.size() + prepared_.size();
}

void SegmentPool::run_maintenance() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (!perform_next_operation(lock)) {
      work_condition_.wait_for(lock, space_check_interval);
      // A quota does not show in the free space, so only another allocation tells whether it still applies.
      if (std::exchange(is_disk_full_, false) && count_new_files(lock) != 0)
        prepare_segment(std::nullopt, lock);
    }
    check_free_space(lock);
  }
}

bool SegmentPool::perform_next_operation(std::unique_lock<std::mutex>& lock) {
  // Retention releases segments in bursts, and overwriting a file is faster than filling a new one.
  const int64_t max_prepared_count = min_prepared_count + 1 + std::ssize(used_) / 4;
  std::optional<SegmentId> free_segment;
  if (!unused_.empty()) {
    free_segment = unused_.back();
    unused_.pop_back();
  } else if (!used_.empty() && used_.front().sequence < release_end_sequence_) {
    // Oldest first, each followed by a directory sync: a crash must not leave a hole in the log.
    free_segment = used_.front();
    used_.pop_front();
  }

  const int64_t prepared_count = count_prepared_segments();
  // Records that are already added may use min_free_size: those that free space are queued behind them.
  const bool needs_new_file = prepared_count < (is_at_size_limit_ ? 0 : min_prepared_count);
  if (free_segment && prepared_count >= max_prepared_count) {
    delete_segment(*free_segment, lock);
  } else if (free_segment || (needs_new_file && !is_disk_full_)) {
    prepare_segment(free_segment, lock);
  } else if (prepared_count > max_prepared_count + 1) {
    next_segment_ = prepared_.back().id;
    prepared_.pop_back();
    delete_segment(next_segment_, lock);
  } else {
    return erase_next_range(lock);
  }
  return true;
}

int64_t SegmentPool::count_prepared_segments() const {
  // The commit thread may take a segment just before open_segment() announces it.
  return std::min<int64_t>(std::ssize(prepared_),
                           static_cast<int64_t>(next_segment_.sequence - open_sequence_) - 1);
}

void SegmentPool::prepare_segment(std::optional<SegmentId> recycled, std::unique_lock<std::mutex>& lock) {
  const auto path = get_path(next_segment_);
  lock.unlock();
  if (recycled) std::filesystem::rename(get_path(*recycled), path);
  bool is_allocated = true;
  try {
    const File file(path, O_WRONLY | O_CREAT);
    if (file.get_size() < options_.segment_size) file.allocate(options_.segment_size);
    // Drops the pages that reads have cached, which each direct write would otherwise have to evict.
    file.advise(POSIX_FADV_DONTNEED);
  } catch (const std::system_error& error) {
    if (!is_space_error(error)) throw;
    std::filesystem::remove(path);
    is_allocated = false;
  }
  directory_.sync_all();
  lock.lock();
  is_disk_full_ = !is_allocated;
  if (is_allocated) {
    // A busy log overwrites a recycled file sooner than this.
    prepared_.push_back(
        {next_segment_, recycled ? std::optional(Clock::now() + options_.erase_delay) : std::nullopt});
    ++next_segment_.sequence;
  }
  prepared_condition_.notify_one();
}

bool SegmentPool::erase_next_range(std::unique_lock<std::mutex>& lock) {
  if (!stale_tails_.empty()) {
    const LogAddress end_address = stale_tails_.front();
    stale_tails_.pop_front();
    const auto segment = std::ranges::find(used_, get_sequence(end_address), &SegmentId::sequence);
    if (segment != used_.end()) erase_range(*segment, align_to_block(get_offset(end_address)), lock);
    return true;
  }
  const auto due = std::ranges::find_if(prepared_, [now = Clock::now()](const PreparedSegment& segment) {
    return segment.erase_time && *segment.erase_time <= now;
  });
  if (due == prepared_.end()) return false;
  due->erase_time.reset();
  erase_range(due->id, 0, lock);
  return true;
}

void SegmentPool::erase_range(SegmentId segment, size_t offset, std::unique_lock<std::mutex>& lock) {
  erasing_sequence_ = segment.sequence;
  lock.unlock();
  File(get_path(segment), O_WRONLY).erase_from(offset);
  lock.lock();
  erasing_sequence_ = 0;
  prepared_condition_.notify_one();
}

void SegmentPool::delete_segment(SegmentId segment, std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  std::filesystem::remove(get_path(segment));
  directory_.sync_all();
  lock.lock();
}

uint64_t SegmentPool::count_new_files(std::unique_lock<std::mutex>& lock) const {
  lock.unlock();
  const uint64_t free_size = std::filesystem::space(options_.directory).available;
  lock.lock();
  return (free_size - std::min(free_size, options_.min_free_size)) / options_.segment_size;
}

void SegmentPool::check_free_space(std::unique_lock<std::mutex>& lock) {
  const uint64_t new_file_count = is_disk_full_ ? 0 : count_new_files(lock);
  limit_sequence_ = next_segment_.sequence + new_file_count;
  if (!std::exchange(is_at_size_limit_, new_file_count == 0) && is_at_size_limit_) {
    spdlog::warn("the log in {} cannot grow without leaving less than min_free_size={}",
                 options_.directory.string(), options_.min_free_size);
  }
}

std::filesystem::path SegmentPool::get_path(SegmentId segment) const {
  return options_.directory / format_segment_name(segment);
}

}  // namespace tracksplit::storage
