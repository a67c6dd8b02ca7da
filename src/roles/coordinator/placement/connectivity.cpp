#include "roles/coordinator/placement/connectivity.h"

#include <fmt/format.h>

#include "base/core/timing.h"

namespace tracksplit {
namespace {

/// After a restart or a pause, a merger's peers need this long to reconnect and to report that.
constexpr Duration reconnect_time = default_timing.get_handshake_timeout() + 2 * load_report_interval;

bool is_responsive(const ClusterState& state, NodeId merger) {
  return state.get_node_state(merger) != NodeState::lost && state.get_status(merger).is_connected &&
         !state.get_status(merger).is_suspected;
}

}  // namespace

bool has_known_links(const ClusterState& state, NodeId merger) {
  const NodeStatus& status = state.get_status(merger);
  return state.now() >= std::max(status.unresponsive_time, status.disconnect_time) + reconnect_time;
}

void update_connectivity(ClusterState& state) {
  std::vector<NodeId> mergers;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::merger) continue;
    mergers.push_back(id);
    NodeStatus& status = state.get_status(id);
    status.unreachable_mergers.clear();
    if (!is_responsive(state, id)) status.unresponsive_time = state.now();
  }
  const auto is_settled = [&](NodeId merger) {
    return std::ranges::binary_search(mergers, merger) && has_known_links(state, merger);
  };
  for (const NodeId merger : mergers) {
    for (const NodeId peer : state.get_status(merger).load.unreachable_mergers) {
      if (!is_settled(merger) || !is_settled(peer)) continue;
      state.get_status(merger).unreachable_mergers.insert(peer);
      state.get_status(peer).unreachable_mergers.insert(merger);
    }
  }
  for (const NodeId merger : mergers) {
    NodeStatus& status = state.get_status(merger);
    // The end with more broken links is the likely cause; of a single one, either end may be.
    const bool is_partitioned = std::ranges::any_of(status.unreachable_mergers, [&](NodeId peer) {
      return state.get_status(peer).unreachable_mergers.size() <= status.unreachable_mergers.size();
    });
    if (std::exchange(status.is_partitioned, is_partitioned) || !is_partitioned) continue;
    const DirectoryView& view = state.get_view();
    state.record_event(
        fmt::format("new replicas avoid merger {:?}: it has no link to {:?}, and broken_link_count={}",
                    view.find_node(merger)->name, view.find_node(*status.unreachable_mergers.begin())->name,
                    status.unreachable_mergers.size()));
  }
}

bool has_broken_link(const ClusterState& state, NodeId merger, std::span<const NodeId> members) {
  if (state.get_view().find_node(merger) == nullptr) return false;
  const std::set<NodeId>& unreachable = state.get_status(merger).unreachable_mergers;
  return std::ranges::any_of(members, [&](NodeId member) { return unreachable.contains(member); });
}

bool has_broken_link(const ClusterState& state, std::span<const NodeId> members) {
  return std::ranges::any_of(members, [&](NodeId merger) { return has_broken_link(state, merger, members); });
}

bool is_quorum_partitioned(const ClusterState& state, std::span<const NodeId> voters) {
  std::vector<NodeId> running;
  for (const NodeId voter : voters) {
    if (!is_responsive(state, voter)) continue;
    const std::set<NodeId>& unreachable = state.get_status(voter).unreachable_mergers;
    if (!std::ranges::all_of(running, [&](NodeId other) { return unreachable.contains(other); }))
      return false;
    running.push_back(voter);
  }
  return running.size() > 1;
}

}  // namespace tracksplit
