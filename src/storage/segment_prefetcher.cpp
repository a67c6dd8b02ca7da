#include "storage/segment_prefetcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "storage/file.h"

namespace tracksplit::storage {
namespace {

constexpr size_t background_miss_count = 256;
constexpr size_t urgent_miss_count = 48;
constexpr size_t max_counted_segment_count = 4096;
constexpr size_t chunk_size = size_t{128} << 10;
/// The pause after each read, as a multiple of the time that the read took.
constexpr int pause_factor = 6;
constexpr std::chrono::nanoseconds max_pause = 50ms;

}  // namespace

void SegmentPrefetcher::count_cache_miss(SegmentId segment, ReadPriority priority) {
  const bool is_urgent = priority == ReadPriority::urgent;
  if (miss_counts_.size() > max_counted_segment_count) miss_counts_.clear();
  if (++miss_counts_[{segment.sequence, priority}] != (is_urgent ? urgent_miss_count : background_miss_count))
    return;
  (is_urgent ? urgent_tasks_ : background_tasks_).post([this, segment, priority] {
    load_segment(segment, priority);
  });
}

void SegmentPrefetcher::load_segment(SegmentId segment, ReadPriority priority) const {
  const bool is_paced = priority == ReadPriority::background;
  try {
    const File file(directory_ / format_segment_name(segment), O_RDONLY);
    // The kernel's read-ahead would not pause.
    file.advise(is_paced ? POSIX_FADV_RANDOM : POSIX_FADV_SEQUENTIAL);
    std::vector<uint8_t> chunk(chunk_size);
    for (size_t offset = 0; !is_stopping_; offset += chunk.size()) {
      const auto start_time = std::chrono::steady_clock::now();
      if (file.read_at(offset, chunk).empty()) return;
      if (!is_paced) continue;
      std::this_thread::sleep_for(
          std::min(pause_factor * (std::chrono::steady_clock::now() - start_time), max_pause));
    }
  } catch (const std::system_error& error) {
    // Retention may have removed the segment, and a bad sector may hold nothing that is needed.
    spdlog::debug("prefetch stopped: {}", error.what());
  }
}

}  // namespace tracksplit::storage
