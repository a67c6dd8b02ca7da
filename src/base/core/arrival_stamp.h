#pragma once

#include "base/core/unit.h"

namespace tracksplit {

/// Names one process's wall clock from one step to the next, so that all its readings are comparable.
enum class ClockId : uint64_t { none = 0 };

struct ClockReading {
  ClockId clock = ClockId::none;
  Duration unix_time{};

  bool operator==(const ClockReading&) const = default;
};

/// When an ingest has read a unit from its publisher. The units of stored formats 1 to 4 have no clock.
struct ArrivalStamp {
  ClockReading time;
  /// An operator has set the playout delay, so it hides no stall of the publisher.
  bool is_delay_enforced = false;

  bool operator==(const ArrivalStamp&) const = default;
};

struct StampedUnit {
  Unit unit;
  ArrivalStamp arrival;
};

}  // namespace tracksplit
