#pragma once

#include "adapters/status/status_document.h"
#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/monitoring/channel_monitor.h"

namespace tracksplit {

/// Adds the gauges about channels, and what `selector` asks for: "!", "*", or the audiences' metrics if it is
/// empty.
void add_channel_summary(StatusDocument& status, const ClusterState& state, const ChannelMonitor& monitor,
                         const std::string& selector);
/// Describes every incarnation of `names`, which have commas between them. Adds their mergers to `mergers`.
nlohmann::json describe_named_channels(const ClusterState& state, const ChannelMonitor& monitor,
                                       const std::string& names, std::set<NodeId>& mergers);
/// Returns a page of names, each with all of its incarnations that `query` selects. Throws
/// std::invalid_argument.
nlohmann::json list_channels(const ClusterState& state, const ChannelMonitor& monitor,
                             const ListQuery& query);

}  // namespace tracksplit
