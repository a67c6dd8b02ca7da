#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

struct ProcessUsage {
  /// Includes the children that the process has waited for.
  Duration cpu_time{};
  uint64_t rss_bytes = 0;
  uint64_t peak_rss_bytes = 0;
  uint64_t descriptor_count = 0;
};

/// Reads /proc; returns zeros for a process that does not exist.
ProcessUsage read_process_usage(pid_t id);

}  // namespace tracksplit
