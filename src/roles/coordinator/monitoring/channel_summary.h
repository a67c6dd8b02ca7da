#pragma once

#include "adapters/status/status_document.h"
#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/monitoring/channel_monitor.h"

namespace tracksplit {

/// Adds the gauges about channels, and what `selector` asks for (see StatusRequest).
void add_channel_summary(StatusDocument& status, const ClusterState& state, const ChannelMonitor& monitor,
                         const std::string& selector);
/// Returns a page of names, each with all of its incarnations that `query` selects. Throws
/// std::invalid_argument.
nlohmann::json list_channels(const ClusterState& state, const ChannelMonitor& monitor,
                             const ListQuery& query);

}  // namespace tracksplit
