#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/disk_thread.h"
#include "storage/segment_format.h"

namespace tracksplit::storage {

/// Loads a whole segment into the page cache after many single reads from it: a peer that was down needs
/// nearly every block. For background reads it uses a small share of the disk's time, so that commits do not
/// wait for it. See journal/log-reads.md.
class SegmentPrefetcher {
 public:
  explicit SegmentPrefetcher(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~SegmentPrefetcher() { is_stopping_ = true; }

  void count_cache_miss(SegmentId segment, ReadPriority priority);

 private:
  void load_segment(SegmentId segment, ReadPriority priority) const;

  const std::filesystem::path directory_;
  absl::flat_hash_map<std::pair<SegmentSequence, ReadPriority>, size_t> miss_counts_;
  std::atomic<bool> is_stopping_ = false;
  DiskTaskQueue background_tasks_{"wal-prefetch"};
  DiskTaskQueue urgent_tasks_{"wal-replay"};
};

}  // namespace tracksplit::storage
