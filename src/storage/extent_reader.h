#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/file.h"
#include "storage/replica_index.h"

namespace tracksplit::storage {

/// Reads the entries of single replicas through the page cache. Blocks, and is not thread-safe.
class ExtentReader {
 public:
  explicit ExtentReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Logs the cause and returns no entries if any of them is unreadable.
  std::vector<LogEntry> read_extent(SegmentId segment, const Extent& extent);

 private:
  struct StoredRecord {
    RecordHeader header;
    Bytes body;
  };

  StoredRecord read_record(const File& file, SegmentId segment, size_t offset);
  /// Loads the whole segment into the page cache once its misses have cost as much as that does.
  void count_cache_miss(const File& file, SegmentId segment);

  const std::filesystem::path directory_;
  absl::flat_hash_map<SegmentSequence, size_t> miss_counts_;
};

}  // namespace tracksplit::storage
