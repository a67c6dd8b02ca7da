#pragma once

#include <optional>

#include "base/core/time.h"

namespace tracksplit {

/// Both are zero unless the size of recent commits, and not the disk's latency, decided their duration.
struct DiskThroughput {
  uint64_t bandwidth_kbps = 0;
  uint64_t write_kbps = 0;

  bool operator==(const DiskThroughput&) const = default;
};

/// What a merger measures of its log.
struct DiskLoad {
  static constexpr size_t base_field_count = 7;
  /// How long even the fastest recent sync took.
  Duration sync_delay{};
  /// The log takes no entries.
  bool is_congested = false;
  /// The bytes of entries that the log can retain with the space that is free now; empty if unlimited.
  std::optional<uint64_t> capacity;
  /// See LogStore::lacks_bandwidth.
  bool lacks_bandwidth = false;
  /// Replicas copy their history from or to the disk, which lengthens its syncs.
  bool is_copying_history = false;
  /// The bytes of entries that the log can hold before it is full, which exceeds `capacity`; empty if
  /// unlimited.
  std::optional<uint64_t> max_size;
  /// The disk is congested for lack of space.
  bool is_full = false;
  DiskThroughput throughput;
};

/// A log that is low on space still keeps what the viewers of a failed edge need to resume.
inline constexpr Duration min_retention = 3s;

}  // namespace tracksplit
