#pragma once

#include "adapters/storage/file.h"
#include "adapters/storage/replica_index.h"
#include "adapters/storage/segment_prefetcher.h"
#include "channel/replication/log_store.h"

namespace tracksplit::storage {

/// Reads the entries of single replicas through the page cache. Blocks, and is not thread-safe.
class ExtentReader {
 public:
  explicit ExtentReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Logs the cause and returns no entries if any of them is unreadable.
  std::vector<LogEntry> read_extent(SegmentId segment, const Extent& extent, ReadPriority priority);

 private:
  struct StoredRecord {
    RecordHeader header;
    Bytes body;
  };

  StoredRecord read_record(const File& file, SegmentId segment, size_t offset, ReadPriority priority);

  const std::filesystem::path directory_;
  SegmentPrefetcher prefetcher_{directory_};
};

}  // namespace tracksplit::storage
