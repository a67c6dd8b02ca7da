#include "roles/coordinator/nodes/node_registry.h"

#include <fmt/format.h>

#include "adapters/directory/export_node.h"
#include "base/core/timing.h"
#include "roles/coordinator/placement/evacuation.h"

namespace tracksplit {
namespace {

/// A node whose link was reset reconnects well within this time.
constexpr Duration down_delay = 5 * control_timing.heartbeat_interval;
/// Nodes have links to a standby before its election. This covers the handshakes after a restart.
constexpr Duration grace_period = control_timing.get_reply_timeout();
/// A lost merger's entry stays this long, so that operators and other nodes see it.
constexpr Duration lost_entry_lifetime = 1min;
constexpr size_t max_node_count = 10'000;
constexpr size_t max_text_size = 255;
/// Bounds capacities so that their sum over all nodes cannot overflow.
constexpr uint64_t max_capacity_microcores = uint64_t{1} << 40;

}  // namespace

std::optional<std::string> validate_node_entry(const NodeEntry& node) {
  if (node.id == NodeId::none || node.name.empty()) return "the node has no id or no name";
  if (node.role == Role::coordinator || node.role > Role::edge) {
    return fmt::format("role={} cannot register", to_integer(node.role));
  }
  if (node.state != NodeState::up && node.state != NodeState::draining) {
    return fmt::format("state={} is neither up nor draining", to_integer(node.state));
  }
  if (node.capacity_microcores > max_capacity_microcores) {
    return fmt::format("capacity_microcores={} exceeds {}", node.capacity_microcores,
                       max_capacity_microcores);
  }
  for (const std::string* text : {&node.name, &node.zone, &node.peer_address, &node.client_address,
                                  &node.http_address, &node.machine}) {
    if (text->size() > max_text_size)
      return fmt::format("a name, zone or address exceeds {} bytes", max_text_size);
  }
  return std::nullopt;
}

NodeRegistry::NodeRegistry(ClusterState& state) : state_(state) { start_grace_period(); }

std::optional<std::string> NodeRegistry::register_node(NodeEntry node, Duration start_time) {
  if (auto rejection = validate_node_entry(node)) return rejection;
  const auto& nodes = state_.get_view().get_nodes();
  const NodeEntry* previous = state_.get_view().find_node(node.id);
  if (previous == nullptr && nodes.size() >= max_node_count) {
    return fmt::format("the cluster has max_node_count={}", max_node_count);
  }
  if (node.protocol_version < state_.get_cluster_version()) {
    return fmt::format("node {:?} has protocol_version={}, below cluster_version={}; upgrade it", node.name,
                       node.protocol_version, state_.get_cluster_version());
  }
  if (previous != nullptr && previous->role != node.role) {
    return fmt::format("node_id={:x} is registered with another role", to_integer(node.id));
  }
  if (previous != nullptr && previous->state == NodeState::lost) {
    return fmt::format("merger {:?} was declared lost; restart it with an empty data directory", node.name);
  }

  const NodeEntry* same_name_node = find_node_by_name(node.name);
  if (same_name_node != nullptr && same_name_node->id != node.id) {
    const NodeEntry& other = *same_name_node;
    // Only a node that is known to be gone is replaced; a duplicate name must not evict a running one.
    const bool is_disconnected = !state_.get_status(other.id).is_connected &&
                                 (other.state == NodeState::down || other.peer_address == node.peer_address);
    if (!is_disconnected)
      return fmt::format("name {:?} is in use by the node at {}", node.name, other.peer_address);
    retire_node(other.id, "a node with its name and a new data directory has registered");
  }

  // check_timeouts does not see a restart that takes less than down_delay.
  const bool has_restarted = previous != nullptr && previous->state < NodeState::down &&
                             state_.get_status(node.id).start_time.value_or(start_time) != start_time;
  if (has_restarted && !previous->is_drained)
    state_.record_event(make_node_event(event_types::node_failed, node, "has restarted without a drain"));
  if (previous == nullptr || previous->state != node.state || has_restarted) {
    state_.record_event(
        node.state == NodeState::draining
            ? make_node_event(event_types::node_draining, node, "is draining")
            : make_node_event(event_types::node_joined, node, previous ? "is up again" : "joined"));
  }
  if (node.is_drained && (previous == nullptr || !previous->is_drained))
    state_.record_event(make_node_event(event_types::node_drained, node, "has drained, and exits"));
  if (has_restarted || (previous != nullptr && previous->state == NodeState::down))
    state_.get_status(node.id).return_time = state_.now();
  // While the known nodes are still arriving, the absence of another one shows nothing.
  if (is_in_grace_period() && previous != nullptr && !state_.get_status(node.id).start_time)
    grace_end_time_ = std::max(grace_end_time_, state_.now() + down_delay);
  node.is_avoided = previous != nullptr && previous->is_avoided;
  state_.put_node(node);
  if (!std::exchange(state_.get_status(node.id).is_connected, true))
    state_.get_status(node.id).connect_time = state_.now();
  state_.get_status(node.id).start_time = start_time;
  return std::nullopt;
}

void NodeRegistry::add_unregistered_node(NodeEntry node) {
  const DirectoryView& view = state_.get_view();
  // The entry of a channel may name any merger.
  const bool is_full = node.role != Role::merger && view.get_nodes().size() >= max_node_count;
  if (view.find_node(node.id) != nullptr || is_full) return;
  if (view.get_blocks().contains(make_lost_merger_block(node.id))) node.state = NodeState::lost;
  const NodeEntry* other = find_node_by_name(node.name);
  const bool is_replaced = node.state != NodeState::lost && other != nullptr &&
                           other->peer_address == node.peer_address &&
                           state_.get_status(other->id).is_connected;
  state_.put_node(node);
  if (is_replaced && node.role == Role::merger)
    retire_node(node.id, "a node with its name and a new data directory has registered");
}

void NodeRegistry::apply_lost_records() {
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.state != NodeState::lost && state_.get_view().get_blocks().contains(make_lost_merger_block(id)))
      state_.set_node_state(id, NodeState::lost);
  }
}

void NodeRegistry::handle_disconnect(NodeId id, Duration silence) {
  if (state_.get_view().find_node(id) == nullptr) return;
  NodeStatus& status = state_.get_status(id);
  status.is_connected = false;
  status.disconnect_time = state_.now();
  // A node that exits after a drain is not expected back soon, so its repair need not wait.
  const bool has_drained = state_.get_node_state(id) == NodeState::draining;
  status.repair_time = state_.now() + (has_drained ? 0us : state_.get_policy().repair_delay - silence);
  status.load = {};
  status.signal = {};
  status.ineligibility_reason = nullptr;
  status.was_evacuated = false;
  status.storage.reset();
}

void NodeRegistry::handle_load(NodeId id, const NodeLoad& load) {
  const NodeEntry* node = state_.get_view().find_node(id);
  if (node == nullptr) return;
  NodeStatus& status = state_.get_status(id);
  status.stutter.add_report(load);
  const bool was_overloaded = status.signal.is_severely_overloaded();
  status.load = load;
  const Instant previous_time = std::exchange(status.report_time, state_.now());
  if (load.disk.sync_delay >= slow_sync_delay) {
    if (!state_.has_slow_disk(node->id)) status.first_slow_sync_time = state_.now();
    status.slow_sync_time = state_.now();
  }
  status.signal.add_report(node->role, load, state_.count_channels(*node),
                           state_.now() - std::max(previous_time, status.disconnect_time));
  if (node->role == Role::merger) update_eligibility(state_, *node);
  if (node->role != Role::merger || was_overloaded || !status.signal.is_severely_overloaded()) return;
  // The mergers that reported the same overload a moment earlier have counted this one as a receiver.
  for (const auto& [other_id, other] : state_.get_view().get_nodes()) {
    if (state_.get_status(other_id).ineligibility_reason != nullptr) update_eligibility(state_, other);
  }
}

const NodeEntry* NodeRegistry::find_node_by_name(const std::string& name) const {
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.name == name && node.state != NodeState::lost) return &node;
  }
  return nullptr;
}

std::optional<std::string> NodeRegistry::start_drain(NodeId id, bool is_forced) {
  if (!state_.is_available(id)) return std::nullopt;
  const NodeEntry& node = *state_.get_view().find_node(id);
  const bool serves_clients = node.role == Role::ingest || (node.role == Role::edge && !only_exports(node));
  const int min_count = node.role == Role::merger ? 2 : serves_clients ? 1 : 0;
  const auto remaining_count = std::ranges::count_if(state_.get_view().get_nodes(), [&](const auto& item) {
    return item.first != id && item.second.role == node.role && !only_exports(item.second) &&
           state_.is_available(item.first);
  });
  if (remaining_count < min_count && !is_forced) {
    return fmt::format(
        "draining {:?} would take every channel off air: its role has remaining_count={} and min_count={}; "
        "add a node first, or use --force (force=true in the API)",
        node.name, remaining_count, min_count);
  }
  state_.record_event(make_node_event(event_types::node_draining, node, "is draining"));
  state_.set_node_state(id, NodeState::draining);
  return std::nullopt;
}

void NodeRegistry::retire_node(NodeId id, std::string_view reason) {
  if (state_.get_view().find_node(id)->role != Role::merger) return remove_node(id, reason);
  state_.record_event(make_node_event(event_types::node_lost, *state_.get_view().find_node(id),
                                      fmt::format("is lost: {}", reason)));
  state_.set_node_state(id, NodeState::lost);
  state_.set_blocked(make_lost_merger_block(id), true);
  state_.get_status(id).disconnect_time = state_.now();
}

void NodeRegistry::start_grace_period() {
  grace_end_time_ = state_.now() + grace_period;
  state_.is_awaiting_nodes = true;
}

bool NodeRegistry::is_link_state_known() const {
  if (!is_in_grace_period()) return true;
  size_t up_count = 0;
  size_t connected_count = 0;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger || node.state != NodeState::up) continue;
    ++up_count;
    connected_count += state_.get_status(id).is_connected ? 1 : 0;
  }
  return 2 * connected_count >= up_count;
}

bool NodeRegistry::has_merger_majority() const {
  size_t merger_count = 0;
  size_t connected_count = 0;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger || node.state == NodeState::lost) continue;
    ++merger_count;
    connected_count += state_.get_status(id).is_connected ? 1 : 0;
  }
  return 2 * connected_count > merger_count;
}

void NodeRegistry::check_timeouts() {
  state_.is_awaiting_nodes =
      is_in_grace_period() && std::ranges::any_of(state_.get_view().get_nodes(), [&](const auto& item) {
        return item.second.state == NodeState::up && !state_.get_status(item.first).is_connected;
      });
  // If most mergers are away, the cause is the network or the power, and their disks will return.
  if (!has_merger_majority()) outage_time_ = state_.now();
  if (is_in_grace_period()) return;
  state_.raise_cluster_version();
  const bool is_outage_recent = state_.now() - outage_time_ < state_.get_policy().lost_timeout;
  std::vector<NodeId> disconnected;
  bool is_replica_away = false;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    const NodeStatus& status = state_.get_status(id);
    if (status.is_connected) continue;
    disconnected.push_back(id);
    is_replica_away |= node.state != NodeState::lost && status.usage.replica_count != 0;
  }
  for (const NodeId id : disconnected) {
    const NodeEntry& node = *state_.get_view().find_node(id);
    const Duration silence = state_.now() - state_.get_status(id).disconnect_time;
    const bool has_replicas = state_.get_status(id).usage.replica_count != 0;
    if (silence < down_delay) continue;
    if (node.state < NodeState::down && !node.is_drained)
      state_.record_event(make_node_event(event_types::node_failed, node, "is down"));
    if (node.state == NodeState::lost) {
      if (!has_replicas && silence >= lost_entry_lifetime) remove_node(id, "it is lost and holds no replica");
    } else if (node.state == NodeState::draining && !has_replicas) {
      remove_node(id, node.is_drained ? "it has drained" : "it failed while it drained");
    } else if (node.state != NodeState::down) {
      state_.set_node_state(id, NodeState::down);
    } else if (silence >= state_.get_policy().lost_timeout) {
      constexpr std::string_view reason = "it has been down for the lost timeout";
      // Removing the mergers without replicas would make the remaining minority a majority.
      if (node.role == Role::merger && is_outage_recent && is_replica_away) continue;
      has_replicas ? retire_node(id, reason) : remove_node(id, reason);
    }
  }
}

void NodeRegistry::remove_node(NodeId id, std::string_view reason) {
  state_.record_event(make_node_event(event_types::node_removed, *state_.get_view().find_node(id),
                                      fmt::format("is removed: {}", reason)));
  state_.remove_node(id);
}

}  // namespace tracksplit
