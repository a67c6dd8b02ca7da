#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/core/unit.h"

namespace tracksplit {

/// Estimates when the units of a publisher reached its socket. While the ingest is behind with reading, they
/// are taken to arrive at the pace of their timestamps.
class ArrivalClock {
 public:
  Instant estimate_arrival(const Unit& unit, Instant now, bool may_have_waited) {
    std::optional<Arrival>& last = arrivals_[unit.source];
    const Instant time = last && may_have_waited ? last->time + std::clamp(unit.timestamp - last->timestamp,
                                                                           0us, now - last->time)
                                                 : now;
    last = Arrival{time, unit.timestamp};
    return time;
  }

  /// Audio has arrived alone for so long that no keyframe is to be expected.
  bool is_video_silent() const {
    return !arrivals_.video ||
           (arrivals_.audio && arrivals_.audio->timestamp - arrivals_.video->timestamp > 1s);
  }

 private:
  struct Arrival {
    Instant time;
    SourceTime timestamp;
  };

  PerSource<std::optional<Arrival>> arrivals_;
};

}  // namespace tracksplit
