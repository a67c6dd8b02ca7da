#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

struct ThreadPoolOptions {
  uint32_t thread_count = 1;
  /// Delays end on multiples of this interval, so that their results share a wake-up and a write.
  Duration completion_interval = 1ms;
  /// Replaces it while several tasks end in this time. Their results then pass the merger, its disk, its
  /// follower and the edges together, without a further wait. See journal/convoys.md.
  Duration busy_completion_interval = 4ms;
  /// Up to this much work per loop iteration runs on the runtime's own thread, as long as that thread is
  /// mostly idle and no other work waits: a hand-over costs more than a short task. Zero hands everything
  /// over. See journal/processor-scheduling.md.
  Duration inline_budget = 1ms;
};

}  // namespace tracksplit
