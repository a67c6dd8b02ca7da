#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/run_record.h"

namespace tracksplit::bench {

/// Adds what explains the tail of the delay: the late frames by hop, node and edge, the longest gaps, double
/// failures, false alarms, and each shard's own figures.
void add_tail_metrics(nlohmann::ordered_json& report, const RunPlan& plan, const RunRecord& record);

}  // namespace tracksplit::bench
