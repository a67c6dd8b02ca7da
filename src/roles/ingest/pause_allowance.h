#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// The part of the channels' lateness that recent pauses of nodes explain. Fewer channels would not have
/// shortened a pause, and its failovers slow the catch-up at first, so that part suspends nothing.
class PauseAllowance {
 public:
  /// `node` has done nothing for `duration`, until `now`.
  void record_pause(NodeId node, Duration duration, Instant now) {
    std::erase_if(pauses_, [now](const auto& item) { return now - item.second.end_time >= lifetime; });
    if (duration >= min_duration)
      pauses_[node] = {std::max(std::min(duration, max_output_delay), get_allowance(node, now)), now};
  }

  /// It shrinks to zero, so that a node that cannot catch up does not stay late.
  Duration get_allowance(NodeId node, Instant now) const {
    const auto found = pauses_.find(node);
    if (found == pauses_.end()) return {};
    const Duration remaining_time = found->second.end_time + lifetime - now;
    return std::clamp(remaining_time, 0us, found->second.duration);
  }

 private:
  static constexpr Duration min_duration = max_output_delay / 4;
  static constexpr Duration lifetime = 2 * max_output_delay;

  struct Pause {
    Duration duration{};
    Instant end_time;
  };

  std::map<NodeId, Pause> pauses_;
};

}  // namespace tracksplit
