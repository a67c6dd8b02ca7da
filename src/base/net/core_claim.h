#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

enum class CorePriority : uint8_t { none, foreground, background };

/// Counts threads of this process as busy while it exists. Background threads sleep while the foreground
/// needs their cores. Nice levels cannot do this: they leave the background a share of each core, and they
/// apply against other processes too (journal/edge-threads.md).
class CoreClaim {
 public:
  /// Bounds each sleep, so that the background advances even while the foreground is saturated.
  static constexpr Duration max_yield_time = 10ms;

  explicit CoreClaim(CorePriority priority, size_t thread_count = 1);
  CoreClaim(const CoreClaim&) = delete;
  CoreClaim& operator=(const CoreClaim&) = delete;
  ~CoreClaim();

  /// For a background claim: sleeps while there is a foreground claim and all claims together exceed the
  /// usable cores. Returns whether it slept. Call it between short tasks, without holding a lock.
  bool yield_to_foreground() const;

 private:
  const CorePriority priority_;
  const size_t thread_count_;
};

}  // namespace tracksplit
