#pragma once

#include "app/launcher/cluster.h"
#include "app/launcher/port_allocator.h"

namespace tracksplit {

/// Such as "video-processor".
std::string get_node_name_prefix(Role role);

/// Such as "video-processor-2", which also names the node's data directory.
std::string get_node_name(Role role, int index);

/// Assigns the name, paths and addresses of the node of `role` with the zero-based `index`.
NodeInfo plan_node(const ClusterOptions& options, Role role, int index, int zone_index, PortAllocator& ports);

/// Returns the command line of `node`, with the program first.
std::vector<std::string> make_node_command(const ClusterOptions& options, const NodeInfo& node,
                                           const std::vector<std::string>& coordinator_addresses);

/// The copy of `options.config_text` that the nodes read. Each start replaces it, so it does not have the
/// name of a user's own file.
std::filesystem::path get_config_path(const ClusterOptions& options);

}  // namespace tracksplit
