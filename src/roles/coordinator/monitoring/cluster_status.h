#pragma once

#include "adapters/status/status_document.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"

namespace tracksplit {

/// Adds what the active coordinator knows to its `status`: gauges, `pools`, `nodes` and `events`, and what
/// `channel_selector` asks for (see StatusRequest).
void add_cluster_status(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor,
                        const std::string& channel_selector);

}  // namespace tracksplit
