#include "roles/coordinator/cluster_status.h"

#include <fmt/format.h>

#include "roles/coordinator/admission.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::array node_state_names{"up", "draining", "down", "lost"};
constexpr std::array channel_state_names{"starting", "live", "stopping", "ended"};

json get_node_name(const ClusterState& state, NodeId id) {
  const NodeEntry* node = state.get_view().find_node(id);
  return node == nullptr ? json() : json(node->name);
}

json list_node_names(const ClusterState& state, const std::vector<NodeId>& ids) {
  json names = json::array();
  for (const NodeId id : ids) names.push_back(get_node_name(state, id));
  return names;
}

json describe_node(const ClusterState& state, const NodeEntry& node) {
  const NodeStatus& status = state.get_status(node.id);
  json description{{"name", node.name},
                   {"node_id", fmt::format("{:016x}", to_integer(node.id))},
                   {"role", get_role_name(node.role)},
                   {"state", node_state_names.at(to_integer(node.state))},
                   {"is_connected", status.is_connected},
                   {"zone", node.zone},
                   {"peer_address", node.peer_address},
                   {"client_address", node.client_address},
                   {"http_address", node.http_address},
                   {"item_count", status.load.item_count},
                   {"pressure", status.load.pressure}};
  if (node.role == Role::merger) {
    description["replica_count"] = status.usage.replica_count;
    description["leader_count"] = status.usage.leader_count;
    description["reserved_kbps"] = status.usage.demand.kbps;
    description["reserved_disk_bytes"] = status.usage.demand.disk_bytes;
  }
  return description;
}

json describe_channel(const ClusterState& state, const ChannelEntry& channel) {
  json languages = json::array();
  if (channel.config) {
    for (const OutputConfig& output : channel.config->outputs) languages.push_back(output.language);
  }
  return {{"name", channel.name},
          {"incarnation", to_integer(channel.id)},
          {"state", channel_state_names.at(to_integer(channel.state))},
          {"languages", languages},
          {"leader", get_node_name(state, state.get_status(channel.id).leader)},
          {"replicas", list_node_names(state, channel.replicas)},
          {"retiring", list_node_names(state, channel.retiring)},
          {"placement_version", channel.placement_version}};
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

}  // namespace

void add_cluster_status(StatusDocument& status, const ClusterState& state,
                        const std::string& channel_selector) {
  for (const Source pool : all_sources) add_pool_status(status, state, pool);

  std::array<size_t, node_state_names.size()> node_counts{};
  json& nodes = status.details["nodes"] = json::array();
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    ++node_counts.at(to_integer(node.state));
    nodes.push_back(describe_node(state, node));
  }

  std::array<size_t, channel_state_names.size()> channel_counts{};
  size_t degraded_count = 0;
  size_t moving_count = 0;
  json channels = json::array();
  for (const auto& [id, channel] : state.get_view().get_channels()) {
    ++channel_counts.at(to_integer(channel.state));
    if (channel.state == ChannelState::live) {
      const auto has_failed = [&](NodeId merger) { return state.get_node_state(merger) >= NodeState::down; };
      degraded_count += std::ranges::any_of(channel.replicas, has_failed) ||
                        std::ranges::any_of(channel.retiring, has_failed);
      moving_count += !channel.retiring.empty();
    }
    if (channel_selector == "*" || channel_selector == channel.name) {
      channels.push_back(describe_channel(state, channel));
    }
  }
  if (!channel_selector.empty()) status.details["channels"] = std::move(channels);
  if (channel_selector == "*") {
    status.details["stopped_channels"] = status.details["revoked_ids"] = json::array();
    for (const AccessBlock& block : state.get_view().get_blocks())
      status.details[block.kind == BlockKind::channel ? "stopped_channels" : "revoked_ids"].push_back(
          block.name);
  }

  json& events = status.details["events"] = json::array();
  for (const ClusterEvent& event : state.get_events()) {
    events.push_back({{"age_ms", (state.now() - event.time) / 1ms}, {"text", event.text}});
  }

  status.item_count = channel_counts.at(to_integer(ChannelState::live));
  json& gauges = status.gauges;
  for (size_t index = 0; index < node_counts.size(); ++index) {
    gauges[fmt::format("{}_node_count", node_state_names.at(index))] = node_counts.at(index);
  }
  for (size_t index = 0; index < channel_counts.size(); ++index) {
    gauges[fmt::format("{}_channel_count", channel_state_names.at(index))] = channel_counts.at(index);
  }
  gauges["under_replicated_channel_count"] = degraded_count;
  gauges["moving_channel_count"] = moving_count;
}

}  // namespace tracksplit
