#pragma once

#include "channel/merge/output_merger.h"

namespace tracksplit {

/// Pairs `units`, which are in order per source, into the bundles from `first_bundle` on. Every
/// stage falls back, so privacy stages withhold their input. The result has no EndRelease.
std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units,
                                   BundleIndex first_bundle = first_salvage_bundle);
/// Returns only those of its bundles that no further unit can change.
std::vector<Release> build_salvage_prefix(const ChannelConfig& config, const std::vector<Unit>& units,
                                          BundleIndex first_bundle);
/// Returns a salvage of the units that build_salvage_prefix omits, or no bundle if it omits none.
std::vector<Release> build_salvage_tail(const ChannelConfig& config, const std::vector<Unit>& units,
                                        BundleIndex first_bundle);
/// Returns the `units` after `last_timestamps`, and before them the references of their first frame.
std::vector<Unit> list_later_units(const std::vector<Unit>& units,
                                   const PerSource<std::optional<SourceTime>>& last_timestamps);

/// The source units that an output lacks from one of its bundles on.
struct RemainingUnits {
  /// What the first of the frames depends on, as decode-only.
  std::vector<Unit> references;
  /// In log order.
  std::vector<Unit> units;
};

/// `progress` is that of a checkpoint before the bundle `origin`, and `units` and `gap_until` are all that
/// its replay reads. The result is empty if they do not determine the bundles before `origin`.
RemainingUnits find_remaining_units(const OutputProgress& progress, const UnitWindows& units,
                                    PerSource<SourceTime> gap_until, BundleIndex origin);

}  // namespace tracksplit
