#include "roles/coordinator/monitoring/node_summary.h"

#include <fmt/format.h>

#include "adapters/status/status_document.h"

namespace tracksplit {
namespace {

using nlohmann::json;

json describe_node(const ClusterState& state, const NodeEntry& node) {
  const NodeStatus& status = state.get_status(node.id);
  // An initializer list would allocate an array for every member, for thousands of nodes, on the event loop.
  json description;
  description["name"] = node.name;
  description["node_id"] = fmt::format("{:016x}", to_integer(node.id));
  description["role"] = get_role_name(node.role);
  description["state"] = node_state_names.at(to_integer(node.state));
  description["is_connected"] = status.is_connected;
  description["is_drained"] = node.is_drained;
  description["is_avoided"] = node.is_avoided;
  description["has_busy_network"] = status.is_connected && state.has_busy_network(node.id);
  description["stutter_share"] = status.stutter.get_share();
  description["zone"] = node.zone;
  description["peer_address"] = node.peer_address;
  description["client_address"] = node.client_address;
  description["http_address"] = node.http_address;
  description["item_count"] = status.load.item_count;
  description["pressure"] = status.load.pressure;
  if (!status.is_connected) description["disconnected_ms"] = (state.now() - status.disconnect_time) / 1ms;
  if (node.role == Role::merger) {
    description["replica_count"] = status.usage.replica_count;
    description["leader_count"] = status.usage.leader_count;
    description["reserved_kbps"] = status.usage.get_reserved_kbps();
    description["reserved_disk_bytes"] = status.usage.demand.disk_bytes;
    if (status.storage) description["recovering_replica_count"] = status.storage->recovering_replica_count;
  }
  return description;
}

}  // namespace

json describe_nodes(const ClusterState& state, const std::function<bool(const NodeEntry&)>& is_selected) {
  json nodes = json::array();
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (is_selected(node)) nodes.push_back(describe_node(state, node));
  }
  return nodes;
}

json list_nodes(const ClusterState& state, const ListQuery& query) {
  const auto matches_filter = [](std::string_view filter, std::string_view value) {
    return filter.empty() || filter == value;
  };
  std::vector<std::pair<std::string, const NodeEntry*>> selected;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    // A lost merger can share its name with its replacement.
    std::string cursor = fmt::format("{},{:016x}", node.name, to_integer(id));
    if (cursor > query.cursor && cursor.starts_with(query.prefix) && matches_filter(query.zone, node.zone) &&
        matches_filter(query.state, node_state_names.at(to_integer(node.state))) &&
        matches_filter(query.role, get_role_name(node.role)))
      selected.emplace_back(std::move(cursor), &node);
  }
  const auto page_end = std::ranges::next(selected.begin(), query.max_count, selected.end());
  std::ranges::partial_sort(selected, page_end);
  json page{{"next_cursor", selected.empty() ? query.cursor : std::prev(page_end)->first},
            {"has_more", page_end != selected.end()}};
  json& nodes = page["nodes"] = json::array();
  for (const auto& [cursor, node] : std::ranges::subrange(selected.begin(), page_end))
    nodes.push_back(describe_node(state, *node));
  return page;
}

}  // namespace tracksplit
