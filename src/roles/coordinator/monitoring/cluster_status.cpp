#include "roles/coordinator/monitoring/cluster_status.h"

#include <fmt/format.h>

#include <ranges>

#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/monitoring/channel_summary.h"
#include "roles/coordinator/monitoring/node_summary.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_recent_event_count = 100;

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

/// Visits no other channel, because operators and dashboards ask this often.
void add_named_channels(json& details, const ClusterState& state, const ClusterMonitor& monitor,
                        const std::string& names) {
  std::set<NodeId> mergers;
  details["channels"] = describe_named_channels(state, monitor.get_channels(), names, mergers);
  details["nodes"] = describe_nodes(
      state, [&](const NodeEntry& node) { return node.role == Role::ingest || mergers.contains(node.id); });
  if (const ChannelEntry* channel = state.get_view().find_channel_by_name(names))
    details["delays"] = monitor.get_delays().describe_channel(channel->id, monitor.now());
}

void add_cluster_summary(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor,
                         const std::string& channel_selector) {
  std::array<size_t, node_state_names.size()> node_counts{};
  size_t avoided_count = 0;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    ++node_counts.at(to_integer(node.state));
    avoided_count += node.is_avoided && node.state == NodeState::up;
  }
  for (size_t index = 0; index < node_counts.size(); ++index)
    status.gauges[fmt::format("{}_node_count", node_state_names.at(index))] = node_counts.at(index);
  status.gauges["avoided_node_count"] = avoided_count;

  add_channel_summary(status, state, monitor.get_channels(), channel_selector);
  const std::optional<WebhookDelivery>& webhook = monitor.get_webhook();
  status.gauges["webhook_pending_event_count"] = webhook ? webhook->count_pending_events() : 0;
  status.counters["webhook_failure_count"] = webhook ? webhook->get_failure_count() : 0;
}

}  // namespace

void add_cluster_metrics(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor) {
  for (const Source pool : all_sources) add_pool_status(status, state, pool);
  add_cluster_summary(status, state, monitor, "");
}

void add_cluster_status(StatusDocument& status, const ClusterState& state, const ClusterMonitor& monitor,
                        const std::string& channel_selector) {
  for (const Source pool : all_sources) add_pool_status(status, state, pool);
  if (!channel_selector.empty() && channel_selector != "!" && channel_selector != "*")
    return add_named_channels(status.details, state, monitor, channel_selector);
  add_cluster_summary(status, state, monitor, channel_selector);
  status.details["nodes"] = describe_nodes(state, [](const NodeEntry&) { return true; });
  if (channel_selector != "!") return;
  add_recent_events(status.details, monitor);
  status.details["delays"] = monitor.get_delays().describe_cluster(monitor.now());
}

}  // namespace tracksplit
