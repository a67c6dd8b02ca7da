#pragma once

#include <absl/container/flat_hash_map.h>

#include "adapters/storage/disk_thread.h"
#include "adapters/storage/segment_format.h"

namespace tracksplit::storage {

/// Loads a whole segment into the page cache after many single reads from it, because the channels that stall
/// together need nearly every block. It competes with commits for the disk. See journal/log-reads.md.
class SegmentPrefetcher {
 public:
  explicit SegmentPrefetcher(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~SegmentPrefetcher() { is_stopping_ = true; }

  void count_cache_miss(SegmentId segment);

 private:
  void load_segment(SegmentId segment) const;

  const std::filesystem::path directory_;
  absl::flat_hash_map<SegmentSequence, size_t> miss_counts_;
  std::atomic<bool> is_stopping_ = false;
  DiskTaskQueue tasks_{"wal-prefetch"};
};

}  // namespace tracksplit::storage
