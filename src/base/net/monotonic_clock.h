#pragma once

#include "base/core/time.h"

namespace tracksplit {

/// For threads without a Runtime. Roles use Runtime::now.
inline Instant read_monotonic_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

}  // namespace tracksplit
