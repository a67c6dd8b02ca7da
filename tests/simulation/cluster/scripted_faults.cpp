#include "simulation/cluster/scripted_faults.h"

#include <spdlog/spdlog.h>

#include "bench/scenario.h"

namespace tracksplit {
namespace {

std::vector<SimulatedNode*> select_nodes(Random& random, SimulatedCluster& cluster, const FaultSpec& fault) {
  std::vector<SimulatedNode*> nodes = cluster.list_nodes(fault.role.value_or(Role::merger));
  std::erase_if(nodes, [](const SimulatedNode* node) { return node->process == nullptr; });
  if (fault.selector == FaultSelector::all) return nodes;
  random.shuffle(nodes);
  if (fault.selector == FaultSelector::busiest) {
    std::ranges::stable_sort(nodes, std::greater(),
                             [](const SimulatedNode* node) { return node->data.disk.replicas.size(); });
  }
  nodes.resize(std::min<size_t>(nodes.size(), fault.count));
  return nodes;
}

/// Returns the action that ends the fault.
std::function<void()> apply_fault(SimulatedCluster& cluster, const FaultSpec& fault, SimulatedNode& node) {
  spdlog::info("fault {}: node={}", bench::action_names.at(to_integer(fault.action)), node.host.get_name());
  if (fault.action == FaultAction::pause) {
    node.host.pause();
    return [&node] { node.host.resume(); };
  }
  if (fault.action == FaultAction::starve) {
    if (fault.core_count) node.host.set_cpu_quota(CpuQuota{*fault.core_count});
    if (fault.disk_bandwidth) SimulatedCluster::set_disk_bandwidth(node, *fault.disk_bandwidth);
    return [&cluster, &node] {
      node.host.set_cpu_quota(std::nullopt);
      SimulatedCluster::set_disk_bandwidth(node, cluster.get_options().disk.bytes_per_second);
    };
  }
  fault.action == FaultAction::kill ? SimulatedCluster::kill_node(node) : SimulatedCluster::cut_power(node);
  return [&cluster, &node] { cluster.start_node(node); };
}

}  // namespace

void schedule_scripted_fault(Simulation& simulation, SimulatedCluster& cluster, const FaultSpec& fault,
                             Duration end_time) {
  using enum FaultAction;
  if (!fault.role || fault.holder_of || fault.zone_index || fault.selector == FaultSelector::leader ||
      std::ranges::count(std::array{kill, power_loss, pause, starve}, fault.action) == 0) {
    throw std::invalid_argument(fmt::format(
        "the fault with at_s={} is not simulated: only kill, power_loss, pause and starve of a role are",
        fault.at / 1s));
  }
  for (Duration time = fault.at; time < end_time; time += fault.repeat_interval.value_or(end_time)) {
    simulation.schedule(time, [&simulation, &cluster, fault] {
      for (SimulatedNode* node : select_nodes(simulation.get_random(), cluster, fault)) {
        std::function<void()> undo = apply_fault(cluster, fault, *node);
        if (fault.duration) simulation.schedule(*fault.duration, std::move(undo));
      }
    });
  }
}

}  // namespace tracksplit
