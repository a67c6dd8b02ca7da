#include "faults/fault_actions.h"

#include <algorithm>
#include <csignal>

#include "faults/fault_plan.h"

namespace tracksplit {
namespace {

void stop_etcd_member(const Cluster& cluster, const NodeInfo& node) {
  if (node.role != Role::coordinator) return;
  const std::vector<pid_t> process_ids = cluster.get_process_ids(node.name);
  for (size_t index = 1; index < process_ids.size(); ++index) kill(process_ids[index], SIGSTOP);
}

}  // namespace

NodeControl& FaultActions::get_control(const NodeInfo& node) {
  // Of the starvations, only those of the network need the shim on a node that is no merger.
  const auto supports_action = [&](FaultAction action) {
    return std::ranges::any_of(specs_, [&](const FaultSpec& spec) {
      if (action == FaultAction::starve && !spec.network_bandwidth && !spec.packet_rate) return false;
      return spec.action == action && spec.role.value_or(node.role) == node.role;
    });
  };
  const bool can_lose_power = supports_action(FaultAction::power_loss);
  const NodeControlOptions options{
      .use_shim = node.role == Role::merger || can_lose_power || supports_action(FaultAction::partition) ||
                  supports_action(FaultAction::starve) || supports_action(FaultAction::fill_disk),
      .simulate_power_loss = can_lose_power,
      .disk_size = node.role == Role::merger ? merger_disk_size_ : 0};
  const std::lock_guard lock(controls_mutex_);
  return controls_.try_emplace(node.name, node, options).first->second;
}

NodeControl* FaultActions::find_control(const std::string& node_name) {
  const std::lock_guard lock(controls_mutex_);
  const auto found = controls_.find(node_name);
  return found == controls_.end() ? nullptr : &found->second;
}

Snapshots FaultActions::take_snapshots(Cluster& cluster, const FaultSpec& spec) {
  Snapshots snapshots;
  for (const NodeInfo& node : cluster.get_nodes(spec.role)) {
    if (spec.zone_index.value_or(node.zone_index) != node.zone_index) continue;
    // etcd updates its database in place, so a copy is consistent only if the member is stopped.
    stop_etcd_member(cluster, node);
    NodeControl& control = get_control(node);
    snapshots[&control] = control.take_snapshot();
    const std::lock_guard lock(conditions_mutex_);
    apply_conditions(cluster, node);
  }
  return snapshots;
}

std::vector<NodeInfo> FaultActions::start_fault(Cluster& cluster, const FaultSpec& spec,
                                                const std::vector<NodeInfo>& targets,
                                                const Snapshots& snapshots) {
  if (is_condition(spec.action)) {
    for (const NodeInfo& node : targets) set_condition(cluster, node, spec, true);
    return targets;
  }
  switch (spec.action) {
    case FaultAction::add: {
      std::vector<NodeInfo> added;
      added.reserve(spec.count);
      for (int index = 0; index < spec.count; ++index)
        added.push_back(cluster.add_node(spec.role.value(), spec.zone_index));
      return added;
    }
    case FaultAction::drain:
      for (const NodeInfo& node : targets) cluster.drain_node(node.name);
      break;
    default: {
      std::vector<std::string> names(targets.size());
      std::ranges::transform(targets, names.begin(), &NodeInfo::name);
      cluster.kill_nodes(names);
      for (const NodeInfo& node : targets) damage_disk(spec.action, node, snapshots);
    }
  }
  return targets;
}

std::vector<NodeInfo> FaultActions::end_fault(Cluster& cluster, const FaultSpec& spec,
                                              const std::vector<NodeInfo>& targets) {
  std::vector<NodeInfo> nodes = targets;
  for (NodeInfo& node : nodes) {
    if (is_condition(spec.action)) {
      set_condition(cluster, node, spec, false);
      continue;
    }
    // Like systemd, this kills a node whose drain takes too long.
    if (spec.is_restart) cluster.kill_nodes({node.name});
    switch (spec.is_restart ? FaultAction::kill : spec.action) {
      case FaultAction::add:
        break;
      case FaultAction::drain:
        node = cluster.add_node(node.role, node.zone_index);
        break;
      default: {
        cluster.start_node(node.name);
        const std::lock_guard lock(conditions_mutex_);
        if (throttles_.contains(node.name)) apply_conditions(cluster, node);
      }
    }
  }
  return nodes;
}

std::function<bool()> FaultActions::watch_effect(FaultAction action, const std::vector<NodeInfo>& targets) {
  std::map<const NodeControl*, std::optional<uint64_t>> initial_counts;
  for (const NodeInfo& node : targets)
    initial_counts[&get_control(node)] = get_control(node).count_effects(action);
  return [action, initial_counts] {
    return action == FaultAction::add || std::ranges::any_of(initial_counts, [&](const auto& item) {
             return !item.second || item.first->count_effects(action) > item.second;
           });
  };
}

void FaultActions::damage_disk(FaultAction action, const NodeInfo& node, const Snapshots& snapshots) {
  if (action == FaultAction::kill) return;
  NodeControl& control = get_control(node);
  if (action == FaultAction::power_loss) return control.drop_unsynced_changes();
  // A node that joined after the snapshots had an empty disk at their time.
  const auto snapshot = snapshots.find(&control);
  if (snapshot == snapshots.end()) return control.erase_data_directory();
  control.restore_snapshot(snapshot->second);
}

void FaultActions::set_condition(Cluster& cluster, const NodeInfo& node, const FaultSpec& spec,
                                 bool is_active) {
  const std::lock_guard lock(conditions_mutex_);
  std::vector<const FaultSpec*>& conditions = conditions_[node.name];
  if (is_active) {
    conditions.push_back(&spec);
    if (spec.action == FaultAction::fill_disk) get_control(node).fill_disk(spec.free_size);
  } else {
    conditions.erase(std::ranges::find(conditions, &spec));
  }
  apply_conditions(cluster, node);
}

void FaultActions::apply_conditions(Cluster& cluster, const NodeInfo& node) {
  const NodeConditions conditions(conditions_[node.name]);
  NodeControl& control = get_control(node);
  control.set_partition_mode(conditions.partition_mode);
  control.set_work_slowdown(conditions.slow_factor);
  control.set_sync_duration(
      node.role == Role::merger ? std::chrono::round<Duration>(conditions.slow_factor * 1ms) : 0us);
  control.set_disk_bandwidth(conditions.disk_bandwidth.value_or(0));
  control.set_network_limits(conditions.get_interface_limits());
  if (!conditions.is_disk_filled) control.restore_disk_space();
  throttles_.erase(node.name);
  if (conditions.is_paused) return cluster.pause_node(node.name);
  cluster.resume_node(node.name);
  if (const std::vector<pid_t> process_ids = cluster.get_process_ids(node.name);
      conditions.core_count && !process_ids.empty())
    throttles_.try_emplace(node.name, process_ids.front(), *conditions.core_count,
                           control.get_throttle_count());
  // etcd makes its system calls without libc. Stopped, it is as silent to the other members as if cut off.
  if (conditions.partition_mode != PartitionMode::none) stop_etcd_member(cluster, node);
}

}  // namespace tracksplit
