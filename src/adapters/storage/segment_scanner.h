#pragma once

#include "adapters/storage/file.h"
#include "adapters/storage/segment_format.h"

namespace tracksplit::storage {

/// Reads one segment in order, without changing it or the page cache. It is safe beside a live writer: call
/// read_next() again whenever more is synced. It survives the deletion of the file, but not its reuse.
class SegmentScanner {
 public:
  /// Throws std::system_error if the file cannot be opened.
  SegmentScanner(const std::filesystem::path& directory, SegmentId segment);

  /// Reads from the end of the previous call up to `end_offset`, the end of a batch or beyond the last one.
  /// Returns the intact records, which point into `buffer`; a torn or corrupt batch yields those before the
  /// damage.
  std::vector<RecordView> read_next(size_t end_offset, AlignedBuffer& buffer);

  size_t get_offset() const { return offset_; }
  /// Counts torn or corrupt batches, and unreadable ranges before an intact batch.
  size_t get_damaged_range_count() const { return damaged_range_count_; }

 private:
  std::span<const uint8_t> read_blocks(std::span<uint8_t> buffer) const;

  SegmentId segment_;
  File file_;
  size_t offset_ = 0;
  size_t damaged_range_count_ = 0;
};

}  // namespace tracksplit::storage
