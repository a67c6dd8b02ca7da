#pragma once

#include <algorithm>
#include <array>

#include "base/core/time.h"

namespace tracksplit {

/// Tells how long messages queue between a node and most of its peers, from probes that go to random
/// peers. A probe waits in the send queue of its link and in the network, like a live unit. Slow or failed
/// peers count only if they are nearly all, because the cause is then probably the node's own network.
class CongestionMeter {
 public:
  /// `due_time` is when the reply would arrive without queueing. Returns the number of the probe.
  uint64_t add_probe(Instant due_time) {
    probes_[probe_count_ % probes_.size()] = {due_time, Instant::max()};
    return probe_count_++;
  }

  uint64_t get_probe_count() const { return probe_count_; }

  void add_reply(uint64_t probe_number, Instant now) {
    if (probe_count_ - probe_number <= probes_.size())
      probes_[probe_number % probes_.size()].reply_time = now;
  }

  /// The lower quartile of the delays of the latest probes. An unanswered one counts with its age.
  Duration compute_delay(Instant now) const {
    std::array<Duration, window_size> delays;
    std::ranges::transform(probes_, delays.begin(), [now](const Probe& probe) {
      return std::min(probe.reply_time, now) - probe.due_time;
    });
    // The latest probe is usually still under way, so one more is skipped.
    const auto quartile = delays.begin() + window_size / 4;
    std::ranges::nth_element(delays, quartile);
    return std::max(*quartile, 0us);
  }

 private:
  static constexpr size_t window_size = 9;

  struct Probe {
    Instant due_time;
    Instant reply_time;
  };

  std::array<Probe, window_size> probes_;
  uint64_t probe_count_ = 0;
};

}  // namespace tracksplit
