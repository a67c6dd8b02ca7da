#include "simulation/scenario/simulated_fault_actions.h"

namespace tracksplit {

ProcessState SimulatedFaultActions::get_state(const SimulatedNode& node) const {
  if (node.process == nullptr) return ProcessState::stopped;
  const auto faults = faults_.find(node.host.get_name());
  if (faults == faults_.end()) return ProcessState::running;
  if (NodeConditions(faults->second.conditions).is_paused) return ProcessState::paused;
  return faults->second.is_draining ? ProcessState::draining : ProcessState::running;
}

SimulatedFaultActions::Snapshots SimulatedFaultActions::take_snapshots(const FaultSpec& spec) const {
  Snapshots snapshots;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (spec.role.value_or(node.role) == node.role) snapshots[node.host.get_name()] = node.data;
  }
  return snapshots;
}

SimulatedFaultActions::Nodes SimulatedFaultActions::start_fault(const FaultSpec& spec, Nodes targets,
                                                                const Snapshots& snapshots) {
  for (SimulatedNode* node : targets) {
    if (is_condition(spec.action)) {
      NodeFaults& faults = faults_[node->host.get_name()];
      faults.conditions.push_back(&spec);
      if (spec.action == FaultAction::fill_disk)
        faults.filled_capacity = node->data.disk.get_used_size() + spec.free_size;
    } else if (spec.action == FaultAction::drain) {
      drain_node(*node);
    } else {
      end_process(spec, *node, snapshots);
    }
  }
  for (int index = 0; spec.action == FaultAction::add && index < spec.count; ++index)
    targets.push_back(&cluster_.add_node(spec.role.value(), spec.zone_index));
  apply_conditions();
  return targets;
}

SimulatedFaultActions::Nodes SimulatedFaultActions::end_fault(const FaultSpec& spec, Nodes targets) {
  for (SimulatedNode*& node : targets) {
    NodeFaults& faults = faults_[node->host.get_name()];
    if (is_condition(spec.action)) {
      faults.conditions.erase(std::ranges::find(faults.conditions, &spec));
    } else if (spec.action == FaultAction::drain && !spec.is_restart && node->role != Role::coordinator) {
      node = &cluster_.add_node(node->role, node->zone_index);
    } else {
      // A drain may still be running. A coordinator's replacement takes over its address.
      if (node->process != nullptr) SimulatedCluster::kill_node(*node);
      if (spec.action == FaultAction::drain && !spec.is_restart) cluster_.wipe_node(*node);
      faults.is_draining = false;
      cluster_.start_node(*node);
    }
  }
  apply_conditions();
  return targets;
}

void SimulatedFaultActions::stall_node(SimulatedNode& node, Duration duration) {
  NodeFaults& faults = faults_[node.host.get_name()];
  if (node.process == nullptr || std::exchange(faults.is_stalled, true)) return;
  node.host.pause();
  simulation_.schedule(duration, [this, &node, &faults] {
    faults.is_stalled = false;
    if (get_state(node) != ProcessState::paused) node.host.resume();
  });
}

void SimulatedFaultActions::drain_node(SimulatedNode& node) {
  faults_[node.host.get_name()].is_draining = true;
  const auto stop_node = [this, &node] {
    if (get_state(node) != ProcessState::draining) return;
    SimulatedCluster::stop_node(node);
    apply_conditions();
  };
  node.host.post([this, &node, stop_node] {
    node.process->service->start_drain([this, &node, stop_node] {
      if (node.process->directory) node.process->directory->announce_drain_end();
      simulation_.schedule({}, stop_node);
    });
  });
}

void SimulatedFaultActions::end_process(const FaultSpec& spec, SimulatedNode& node,
                                        const Snapshots& snapshots) {
  spec.action == FaultAction::power_loss ? SimulatedCluster::cut_power(node)
                                         : SimulatedCluster::kill_node(node);
  if (const auto snapshot = snapshots.find(node.host.get_name()); snapshot != snapshots.end()) {
    cluster_.roll_back_node(node, snapshot->second);
  } else if (spec.action == FaultAction::wipe || spec.action == FaultAction::rollback) {
    cluster_.wipe_node(node);
  }
}

void SimulatedFaultActions::apply_conditions() {
  std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
  std::set<std::pair<size_t, size_t>> blocked_links;
  int coordinator_majority = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    SimulatedNode& node = nodes[index];
    const NodeFaults& faults = faults_[node.host.get_name()];
    const NodeConditions conditions(faults.conditions);
    apply_node_conditions(node, faults, conditions);
    const bool is_partitioned = conditions.partition_mode != PartitionMode::none;
    if (node.role == Role::coordinator)
      coordinator_majority += node.process != nullptr && !conditions.is_paused && !is_partitioned ? 1 : -1;
    for (size_t peer = 0; is_partitioned && peer < nodes.size(); ++peer) {
      blocked_links.emplace(index, peer);
      if (conditions.partition_mode == PartitionMode::two_way) blocked_links.emplace(peer, index);
    }
  }
  // Each coordinator runs one member of the metadata store.
  cluster_.get_metadata().is_available = coordinator_majority > 0;
  SimulatedNetwork& network = simulation_.get_network();
  for (const auto& [sender, receiver] : blocked_links) {
    if (blocked_links_.erase({sender, receiver}) == 0)
      network.block(nodes[sender].host, nodes[receiver].host);
  }
  for (const auto& [sender, receiver] : std::exchange(blocked_links_, std::move(blocked_links)))
    network.unblock(nodes[sender].host, nodes[receiver].host);
}

void SimulatedFaultActions::apply_node_conditions(SimulatedNode& node, const NodeFaults& faults,
                                                  const NodeConditions& conditions) {
  if (conditions.core_count || node.host.has_cpu_quota())
    node.host.set_cpu_quota(conditions.core_count ? std::optional(CpuQuota{*conditions.core_count})
                                                  : std::nullopt);
  node.host.set_interface_limits(conditions.get_interface_limits());
  if (node.process == nullptr) return;
  conditions.is_paused || faults.is_stalled ? node.host.pause() : node.host.resume();
  SimulatedProcess& process = *node.process;
  if (process.metadata_store)
    process.metadata_store->set_reachable(conditions.partition_mode == PartitionMode::none);
  if (process.executor) process.executor->set_slowdown(std::max(conditions.slow_factor, 1.0));
  if (!process.log_store) return;
  DiskOptions& disk = process.log_store->get_options() = cluster_.get_options().disk;
  disk.min_sync_latency =
      std::max(disk.min_sync_latency, std::chrono::round<Duration>(conditions.slow_factor * 1ms));
  disk.max_sync_latency = std::max(disk.max_sync_latency, disk.min_sync_latency);
  disk.bytes_per_second = conditions.disk_bandwidth.value_or(disk.bytes_per_second);
  if (conditions.is_disk_filled) disk.capacity = std::min(disk.capacity, faults.filled_capacity);
}

}  // namespace tracksplit
