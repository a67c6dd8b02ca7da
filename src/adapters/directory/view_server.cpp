#include "adapters/directory/view_server.h"

#include "adapters/directory/holders.h"
#include "adapters/directory/view_digest.h"

namespace tracksplit {

void ViewServer::handle_update(bool has_node_change, bool is_from_coordinator) {
  if (has_node_change) routes_.reset();
  if (is_from_coordinator) {
    next_channel_id_ = view_.get_next_channel_id();
  } else if (has_node_change) {
    // This merger may now keep routes that no coordinator has sent it.
    next_channel_id_ = ChannelId::none;
  }
}

const RouteTable& ViewServer::get_routes() { return routes_ ? *routes_ : routes_.emplace(view_.get_nodes()); }

void ViewServer::answer_request(Link& link, const FetchName& request, bool has_coordinator) {
  if (!view_.is_initialized() || request.cluster_id != view_.get_version().cluster_id) return;
  const bool has_route = get_routes().has_route(self_, request.name);
  link.send(NameEntries{request.name, copy_name_entries(view_, request.name, request.needs_configs),
                        has_route ? next_channel_id_ : ChannelId::none, has_route && has_coordinator});
}

void ViewServer::answer_request(Link& link, const FetchDirectory& request, bool has_coordinator) {
  if (!view_.is_initialized() || request.min_version.cluster_id != view_.get_version().cluster_id) return;
  std::map<ChannelId, EntryStamp> held;
  for (const EntryStamp& stamp : request.held_entries) held.try_emplace(stamp.id, stamp);
  const auto is_needed = [&](const ChannelEntry& entry) {
    const auto stamp = held.find(entry.id);
    if (stamp == held.end())
      return is_holder(entry, request.merger) || get_routes().has_route(request.merger, entry.name);
    return std::pair(entry.revision, entry.config.has_value()) >
           std::pair(stamp->second.revision, stamp->second.has_config);
  };
  if (request.merger != NodeId::none) {
    for (const auto& [id, entry] : view_.get_channels()) {
      if (is_needed(entry)) link.send(NameEntries{entry.name, {entry}});
    }
  }
  FetchedDirectory answer{has_coordinator};
  if (view_.get_version().number >= request.min_version.number) answer.snapshot = view_.make_snapshot();
  link.send(answer);
}

}  // namespace tracksplit
