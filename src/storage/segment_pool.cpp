#include "storage/segment_pool.h"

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
      next_segment_(first_new) {
  // Unused files may have the sequence numbers of new segments, so they go before anything is written. This
  // also reports an unwritable directory to the caller.
  std::unique_lock lock(mutex_);
  while (perform_next_operation(lock)) continue;
  check_free_space(lock);
  thread_ = start_disk_thread("wal-segments", [this] { run_maintenance(); });
}

SegmentPool::~SegmentPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  work_condition_.notify_one();
}

std::optional<std::filesystem::path> SegmentPool::take_next_segment() {
  std::unique_lock lock(mutex_);
  prepared_condition_.wait(lock,
                           [this] { return !prepared_.empty() || (is_waiting_cancelled_ && is_disk_full_); });
  if (prepared_.empty()) return std::nullopt;
  used_.push_back(prepared_.front());
  prepared_.pop_front();
  work_condition_.notify_one();
  return get_path(used_.back());
}

void SegmentPool::cancel_waiting() {
  const std::lock_guard lock(mutex_);
  is_waiting_cancelled_ = true;
  prepared_condition_.notify_one();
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
      // Another process may have freed space.
      if (std::exchange(is_disk_full_, false)) perform_next_operation(lock);
    }
    check_free_space(lock);
  }
}

bool SegmentPool::perform_next_operation(std::unique_lock<std::mutex>& lock) {
  // Retention releases segments in bursts, and overwriting a file is faster than filling a new one.
  const size_t max_prepared_count = min_prepared_count + 1 + used_.size() / 4;
  std::optional<SegmentId> free_segment;
  if (!unused_.empty()) {
    free_segment = unused_.back();
    unused_.pop_back();
  } else if (!used_.empty() && used_.front().sequence < release_end_sequence_) {
    // Oldest first, each followed by a directory sync: a crash must not leave a hole in the log.
    free_segment = used_.front();
    used_.pop_front();
  }

  if (free_segment && prepared_.size() >= max_prepared_count) {
    delete_segment(*free_segment, lock);
  } else if (free_segment || (prepared_.size() < min_prepared_count && !is_disk_full_)) {
    prepare_segment(free_segment, lock);
  } else if (prepared_.size() > max_prepared_count + 1) {
    next_segment_ = prepared_.back();
    prepared_.pop_back();
    delete_segment(next_segment_, lock);
  } else {
    return false;
  }
  return true;
}

void SegmentPool::prepare_segment(std::optional<SegmentId> recycled, std::unique_lock<std::mutex>& lock) {
  const auto path = get_path(next_segment_);
  lock.unlock();
  if (recycled) std::filesystem::rename(get_path(*recycled), path);
  bool is_allocated = true;
  try {
    const File file(path, O_WRONLY | O_CREAT);
    if (file.get_size() < options_.segment_size) file.allocate(options_.segment_size);
    // Otherwise each direct write would have to evict the pages that reads have cached.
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
    prepared_.push_back(next_segment_);
    ++next_segment_.sequence;
  }
  prepared_condition_.notify_one();
}

void SegmentPool::delete_segment(SegmentId segment, std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  std::filesystem::remove(get_path(segment));
  directory_.sync_all();
  lock.lock();
}

void SegmentPool::check_free_space(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const uint64_t free_size = std::filesystem::space(options_.directory).available;
  lock.lock();
  const size_t surplus_count = prepared_.size() - std::min(prepared_.size(), min_prepared_count);
  const bool is_low =
      is_disk_full_ || free_size + surplus_count * options_.segment_size < options_.min_free_size;
  if (!is_low_on_space_.exchange(is_low) && is_low) {
    spdlog::warn("log directory {} is low on space: free_size={} min_free_size={}",
                 options_.directory.string(), free_size, options_.min_free_size);
  }
}

std::filesystem::path SegmentPool::get_path(SegmentId segment) const {
  return options_.directory / format_segment_name(segment);
}

}  // namespace tracksplit::storage
