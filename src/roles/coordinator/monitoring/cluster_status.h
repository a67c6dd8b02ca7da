#pragma once

#include "adapters/status/status_document.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"

namespace tracksplit {

/// Adds the active coordinator's counters and gauges to its `status`.
void add_cluster_metrics(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor);
/// Adds `pools`, `nodes` and what `channel_selector` asks for (see StatusRequest). A list of names gets only
/// the ingests and those channels' mergers. Any other selector gets all nodes, and the counters and gauges.
void add_cluster_status(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor,
                        const std::string& channel_selector);

}  // namespace tracksplit
