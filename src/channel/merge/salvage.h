#pragma once

#include "channel/merge/output_merger.h"

namespace tracksplit {

/// Pairs `units`, which are source units in log order, into the bundles from `first_bundle` on. Every
/// stage falls back, so privacy stages withhold their input. The result has no EndRelease.
std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units,
                                   BundleIndex first_bundle = first_salvage_bundle);

/// Returns the salvage of exactly the units that the bundles from `origin` on would hold, or nothing if there
/// is none. `progress` is that of a checkpoint before `origin`, and `units` are all that its replay reads.
std::vector<Release> build_live_salvage(const ChannelConfig& config, const OutputProgress& progress,
                                        const UnitWindows& units, BundleIndex origin);

}  // namespace tracksplit
