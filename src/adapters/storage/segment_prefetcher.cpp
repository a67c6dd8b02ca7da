#include "adapters/storage/segment_prefetcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "adapters/storage/file.h"

namespace tracksplit::storage {
namespace {

constexpr size_t miss_count_per_prefetch = 48;
constexpr size_t max_counted_segment_count = 4096;
constexpr size_t chunk_size = size_t{128} << 10;

}  // namespace

void SegmentPrefetcher::count_cache_miss(SegmentId segment) {
  if (miss_counts_.size() > max_counted_segment_count) miss_counts_.clear();
  if (++miss_counts_[segment.sequence] != miss_count_per_prefetch) return;
  tasks_.post([this, segment] { load_segment(segment); });
}

void SegmentPrefetcher::load_segment(SegmentId segment) const {
  try {
    const File file(directory_ / format_segment_name(segment), O_RDONLY);
    file.advise(POSIX_FADV_SEQUENTIAL);
    std::vector<uint8_t> chunk(chunk_size);
    for (size_t offset = 0; !is_stopping_; offset += chunk.size()) {
      if (file.read_at(offset, chunk).empty()) return;
    }
  } catch (const std::system_error& error) {
    // Retention may have removed the segment, and a bad sector may hold nothing that is needed.
    spdlog::debug("prefetch stopped: {}", error.what());
  }
}

}  // namespace tracksplit::storage
