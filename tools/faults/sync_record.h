#pragma once

#include <cstddef>
#include <cstdint>

namespace tracksplit {

/// One successful fsync, fdatasync or O_DSYNC write of a regular file in a node's data directory. It is
/// recorded after any injected delay and before the call returns.
struct SyncRecord {
  /// CLOCK_MONOTONIC, the clock of Instant.
  int64_t completion_time_ns = 0;
  /// The end offset of the last write to the file that had returned when the sync started. If this process
  /// has not written to the file, its size.
  uint64_t end_offset = 0;
  /// The null-terminated last component of the file's path at the time of the sync.
  char file_name[48] = {};
};

inline constexpr size_t sync_record_capacity = size_t{1} << 17;

}  // namespace tracksplit
