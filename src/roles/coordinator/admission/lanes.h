#pragma once

#include <map>

#include "base/core/channel_config.h"

namespace tracksplit {

/// By stage name.
using LaneCounts = std::map<std::string, uint8_t>;

/// Returns the processor time of one of the `lane_count` tracks that run `stage`.
uint64_t compute_cost_microcores(const StageConfig& stage, const SourceRate& rate, int lane_count = 1);

LaneCounts get_lane_counts(const ChannelConfig& config);

/// Returns the possible splits of a result of expand_request, at least one, from the fewest lanes to the
/// most.
std::vector<LaneCounts> list_lane_counts(const ChannelConfig& config);

/// Divides the analysers of a result of expand_request into lanes. A lone synthetic video stage that `counts`
/// names becomes an analyser and a renderer. No analyser gets fewer than its min_lane_count; throws
/// std::invalid_argument if that exceeds max_lane_count.
ChannelConfig split_into_lanes(ChannelConfig config, const LaneCounts& counts);

}  // namespace tracksplit
