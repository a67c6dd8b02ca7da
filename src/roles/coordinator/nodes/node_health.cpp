#include "roles/coordinator/nodes/node_health.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// A node that stutters less hardly changes the 99.9th percentile of the delay.
constexpr float min_outlier_share = 0.005F;
/// Relative to the median of the role, and to that of the mergers.
constexpr float outlier_factor = 3;
/// The share of an avoided node counts this many times, so that it returns only after a clear recovery.
constexpr float hysteresis_factor = 2;
/// The mean pressure that the other nodes may get when a node becomes avoided, and while it stays so.
constexpr float max_initial_pressure = 0.7F;
constexpr float max_lasting_pressure = 0.85F;

/// A small pool is sized for the loss of one of three zones. In a large one, the work of many avoided nodes
/// would crowd the links of the rest.
size_t get_max_avoided_count(size_t node_count) {
  return std::max(std::min<size_t>(node_count / 3, 4), node_count / 10);
}

void set_avoided(ClusterState& state, NodeEntry node, bool is_avoided) {
  node.is_avoided = is_avoided;
  const StutterHistory& stutter = state.get_status(node.id).stutter;
  state.record_event(
      is_avoided ? make_node_event(event_types::node_avoided, node,
                                   fmt::format("is avoided: it has stuttered for up to {:.0f} ms per second",
                                               1000 * stutter.compute_peak_share()))
                 : make_node_event(event_types::node_restored, node, "is no longer avoided"));
  state.put_node(node);
}

float compute_median_share(const ClusterState& state, const std::vector<const NodeEntry*>& nodes) {
  std::vector<float> shares;
  shares.reserve(nodes.size());
  for (const NodeEntry* node : nodes) shares.push_back(state.get_status(node->id).stutter.get_share());
  std::ranges::sort(shares, std::greater());
  return shares.empty() ? 0 : shares[shares.size() / 2];
}

void update_role(ClusterState& state, std::vector<const NodeEntry*>& nodes, float merger_share,
                 const std::function<bool()>& take_token) {
  const auto get_share = [&](const NodeEntry* node) {
    const StutterHistory& stutter = state.get_status(node->id).stutter;
    // A new coordinator keeps its predecessor's decision until it has as much evidence.
    if (node->is_avoided && !stutter.is_complete()) return 1.0F;
    return stutter.get_share() * (node->is_avoided ? hysteresis_factor : 1);
  };
  std::ranges::stable_sort(nodes, std::greater(), get_share);
  const float threshold = std::max(
      min_outlier_share, outlier_factor * std::max(get_share(nodes[nodes.size() / 2]), merger_share));
  float total_pressure = 0;
  for (const NodeEntry* node : nodes) total_pressure += state.get_status(node->id).load.pressure;

  size_t avoided_count = 0;
  for (const NodeEntry* node : nodes) {
    const auto remaining_count = static_cast<float>(nodes.size() - avoided_count - 1);
    // A full link makes round trips late too. Handovers relieve it, and avoiding the merger would fill
    // others.
    const bool has_full_link = node->role == Role::merger && state.had_busy_network(node->id);
    const bool is_avoided =
        get_share(node) > threshold && avoided_count < get_max_avoided_count(nodes.size()) &&
        total_pressure <=
            remaining_count * (node->is_avoided ? max_lasting_pressure : max_initial_pressure) &&
        (node->is_avoided || (!has_full_link && take_token()));
    avoided_count += is_avoided ? 1 : 0;
    if (is_avoided != node->is_avoided) set_avoided(state, *node, is_avoided);
  }
}

}  // namespace

void update_avoided_nodes(ClusterState& state, const std::function<bool()>& take_token) {
  if (state.is_awaiting_nodes) return;
  std::map<Role, std::vector<const NodeEntry*>> nodes_by_role;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (state.is_available(id)) nodes_by_role[node.role].push_back(&node);
  }
  // The links of the other roles lead to mergers. If most of those stutter, a busy node sees late round trips
  // and an idle one does not.
  const float merger_share = compute_median_share(state, nodes_by_role[Role::merger]);
  for (auto& [role, nodes] : nodes_by_role) {
    if (!nodes.empty()) update_role(state, nodes, merger_share, take_token);
  }
}

}  // namespace tracksplit
