#pragma once

#include "channel/merge/output_merger.h"

namespace tracksplit {

/// Pairs `units`, which are source units in log order, into the bundles from first_salvage_bundle on. Every
/// stage falls back, so privacy stages withhold their input. The result has no EndRelease.
std::vector<Release> build_salvage(const ChannelConfig& config, const std::vector<Unit>& units);

}  // namespace tracksplit
