#pragma once

#include <filesystem>

#include "base/core/time.h"

namespace tracksplit {

struct WriteAheadLogOptions {
  /// Created if it is missing. The caller ensures that only one log has it open.
  std::filesystem::path directory;
  /// A multiple of 4 KiB from 16 KiB to 128 MiB. It may change between runs.
  size_t segment_size = size_t{16} << 20;
  /// The least time between the starts of two commits. A write to an idle log is committed at once.
  Duration min_commit_interval = 1ms;
  /// The same for a commit of less than `small_commit_size` bytes, whose CPU time is nearly all fixed cost.
  /// It does not apply during an election. See journal/cost-per-frame.md and journal/cost-tuning.md.
  Duration small_commit_interval = 2ms;
  size_t small_commit_size = size_t{128} << 10;
  /// The log is congested while more bytes than this await a sync.
  size_t max_unsynced_size = size_t{64} << 20;
  /// The log grows only while its file system keeps this many bytes available.
  uint64_t min_free_size = uint64_t{256} << 20;
  /// How long a segment takes entries, and how long a released one keeps them. Expired entries are therefore
  /// erased within twice this time.
  Duration erase_delay = 5s;
};

}  // namespace tracksplit
