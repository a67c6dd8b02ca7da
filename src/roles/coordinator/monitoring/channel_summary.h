#pragma once

#include "adapters/status/status_document.h"
#include "roles/coordinator/monitoring/channel_monitor.h"

namespace tracksplit {

/// Adds the gauges about channels, and what `selector` asks for (see StatusRequest).
void add_channel_summary(StatusDocument& status, const ClusterState& state, const ChannelMonitor& monitor,
                         const std::string& selector);

}  // namespace tracksplit
