#pragma once

#include <algorithm>
#include <array>

#include "base/core/identifiers.h"
#include "base/core/time.h"

namespace tracksplit {

/// Tells how late several different peers have recently been. On machines that stall, the next stall is
/// usually that of another peer, so the history of one link predicts too little. One or two bad peers do not
/// count.
class LatenessMeter {
 public:
  void add_sample(NodeId peer, Instant now, Duration lateness) {
    auto* sample = std::ranges::find(samples_, peer, &Sample::peer);
    if (sample == samples_.end()) sample = &samples_[find_smallest_index(now)];
    if (lateness > sample->get_decayed_lateness(now)) *sample = {peer, now, lateness};
  }

  /// With a margin for a somewhat longer stall than those seen so far.
  Duration compute_lateness(Instant now) const {
    return samples_[find_smallest_index(now)].get_decayed_lateness(now) * 3 / 2;
  }

 private:
  static constexpr Duration sample_lifetime = 30s;

  struct Sample {
    NodeId peer = NodeId::none;
    Instant time;
    Duration lateness{};

    Duration get_decayed_lateness(Instant now) const {
      return lateness * std::max(sample_lifetime - (now - time), 0us).count() / sample_lifetime.count();
    }
  };

  size_t find_smallest_index(Instant now) const {
    return std::ranges::min_element(
               samples_, {}, [now](const Sample& sample) { return sample.get_decayed_lateness(now); }) -
           samples_.begin();
  }

  std::array<Sample, 3> samples_;
};

}  // namespace tracksplit
