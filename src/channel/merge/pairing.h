#pragma once

#include <optional>

#include "base/core/arrival_stamp.h"
#include "base/core/identifiers.h"
#include "base/core/sliding_window.h"

namespace tracksplit {

struct LoggedUnit {
  Unit unit;
  LogIndex index{};
  ArrivalStamp arrival;
};
using UnitWindows = PerSource<SlidingWindow<LoggedUnit, Position>>;

/// Returns the positions at which the bundle that starts at `start` ends, or nothing while units that it may
/// own can still arrive. No further unit of a source is earlier than its `gap_until`.
///
/// A frame owns the next packets that start before its timestamp plus half its duration, up to the one that
/// reaches that time. A packet more than max_skew before the next frame forms a bundle by itself. The result
/// depends only on source timestamps, never on when units or gaps became known.
std::optional<PerSource<Position>> find_bundle_end(const UnitWindows& units, PerSource<Position> start,
                                                   PerSource<SourceTime> gap_until);

}  // namespace tracksplit
