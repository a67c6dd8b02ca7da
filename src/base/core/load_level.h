#pragma once

// The rule for every reaction to an event loop's utilization. A loop with spare time spends it on latency: it
// acknowledges and commits at once, runs work inline and keeps duplicates. A busy loop saves time instead,
// and the more the busier it is: it batches, and defers or hands over optional work. Utilization never
// refuses or ends work, because batching absorbs it; only the loop's lag does.

#include <algorithm>

namespace tracksplit {

/// The rest is for the load of a failed peer.
inline constexpr float busy_utilization = 0.6F;

constexpr bool is_loop_busy(float utilization) { return utilization > busy_utilization; }
/// Half as much work again would not make the loop busy, so resuming optional work does not oscillate.
constexpr bool is_loop_idle(float utilization) { return utilization < busy_utilization * 2 / 3; }
/// Rises from 0 for a loop that is not busy to 1 for a saturated one.
constexpr float compute_load_level(float utilization) {
  return std::clamp((utilization - busy_utilization) / (1 - busy_utilization), 0.0F, 1.0F);
}

}  // namespace tracksplit
