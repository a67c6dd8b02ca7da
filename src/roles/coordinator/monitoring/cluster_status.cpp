#include "roles/coordinator/monitoring/cluster_status.h"

#include <fmt/format.h>

#include <ranges>

#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/monitoring/channel_summary.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::array node_state_names{"up", "draining", "down", "lost"};
constexpr size_t max_recent_event_count = 100;

json describe_node(const ClusterState& state, const NodeEntry& node) {
  const NodeStatus& status = state.get_status(node.id);
  json description{{"name", node.name},
                   {"node_id", fmt::format("{:016x}", to_integer(node.id))},
                   {"role", get_role_name(node.role)},
                   {"state", node_state_names.at(to_integer(node.state))},
                   {"is_connected", status.is_connected},
                   {"is_drained", node.is_drained},
                   {"is_avoided", node.is_avoided},
                   {"has_busy_network", status.is_connected && state.has_busy_network(node.id)},
                   {"stutter_share", status.stutter.get_share()},
                   {"zone", node.zone},
                   {"peer_address", node.peer_address},
                   {"client_address", node.client_address},
                   {"http_address", node.http_address},
                   {"item_count", status.load.item_count},
                   {"pressure", status.load.pressure}};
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

void add_pool_status(StatusDocument& status, const ClusterState& state, Source pool) {
  const ProcessorCapacity capacity = compute_pool_capacity(state, pool);
  const std::optional<int64_t> track_count = capacity.get_usable_track_count();
  const PoolUsage& usage = state.get_pool_usage(pool);
  const json description{{"node_count", capacity.get_node_count()},
                         {"usable_cores", static_cast<double>(capacity.get_usable_microcores()) / 1e6},
                         {"reserved_cores", static_cast<double>(usage.microcores) / 1e6},
                         {"usable_track_count", track_count ? json(*track_count) : json()},
                         {"reserved_track_count", usage.track_count}};
  status.details["pools"][get_pool_name(pool)] = description;
  for (const auto& [key, value] : description.items()) {
    if (value.is_number()) status.gauges[fmt::format("{}_pool_{}", get_pool_name(pool), key)] = value;
  }
}

/// Adds the latest `events`, the oldest first, and `recent_moves`, the newest first.
void add_recent_events(json& details, const ClusterMonitor& monitor) {
  json& events = details["events"] = json::array();
  json& moves = details["recent_moves"] = json::array();
  const auto get_name = [](const std::string& name) { return name.empty() ? json() : json(name); };
  const Duration now = monitor.get_unix_time();
  for (const ClusterEvent& event : std::views::reverse(monitor.get_log().get_events())) {
    const bool is_move = event.type == event_types::tracks_moved;
    if ((is_move ? moves : events).size() == max_recent_event_count) continue;
    const int64_t age_ms = std::max(now - event.time, 0us) / 1ms;
    if (is_move) {
      moves.push_back({{"age_ms", age_ms},
                       {"channel", event.channel},
                       {"track", event.track},
                       {"track_count", event.count},
                       {"from", get_name(event.node)},
                       {"to", get_name(event.target_node)},
                       {"reason", event.reason}});
    } else {
      events.push_back({{"age_ms", age_ms}, {"text", event.text}});
    }
  }
  std::reverse(events.begin(), events.end());
}

/// Adds `delays`: those of the cluster for the selector "!", or those of a single channel.
void add_delay_status(json& details, const ClusterState& state, const ClusterMonitor& monitor,
                      const std::string& selector) {
  const DelayMonitor& delays = monitor.get_delays();
  if (selector == "!") {
    details["delays"] = delays.describe_cluster(monitor.now());
  } else if (const ChannelEntry* channel = state.get_view().find_channel_by_name(selector)) {
    details["delays"] = delays.describe_channel(channel->id, monitor.now());
  }
}

}  // namespace

void add_cluster_status(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor,
                        const std::string& channel_selector) {
  for (const Source pool : all_sources) add_pool_status(status, state, pool);

  std::array<size_t, node_state_names.size()> node_counts{};
  json& nodes = status.details["nodes"] = json::array();
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    ++node_counts.at(to_integer(node.state));
    nodes.push_back(describe_node(state, node));
  }

  for (size_t index = 0; index < node_counts.size(); ++index)
    status.gauges[fmt::format("{}_node_count", node_state_names.at(index))] = node_counts.at(index);
  status.gauges["avoided_node_count"] = std::ranges::count_if(
      state.get_view().get_nodes(),
      [](const auto& item) { return item.second.is_avoided && item.second.state == NodeState::up; });

  add_channel_summary(status, state, monitor.get_channels(), channel_selector);
  if (channel_selector == "!") add_recent_events(status.details, monitor);
  add_delay_status(status.details, state, monitor, channel_selector);
  const std::optional<WebhookDelivery>& webhook = monitor.get_webhook();
  status.gauges["webhook_pending_event_count"] = webhook ? webhook->count_pending_events() : 0;
  status.counters["webhook_failure_count"] = webhook ? webhook->get_failure_count() : 0;
}

}  // namespace tracksplit
