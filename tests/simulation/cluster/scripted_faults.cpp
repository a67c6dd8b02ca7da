#include "simulation/cluster/scripted_faults.h"

#include <spdlog/spdlog.h>

#include "base/core/check.h"

namespace tracksplit {
namespace {

std::vector<SimulatedNode*> select_nodes(Random& random, SimulatedCluster& cluster, const FaultSpec& fault) {
  std::vector<SimulatedNode*> nodes = cluster.list_nodes(fault.role.value_or(Role::merger));
  std::erase_if(nodes, [](const SimulatedNode* node) { return node->process == nullptr; });
  if (fault.selector == FaultSelector::all) return nodes;
  random.shuffle(nodes);
  nodes.resize(std::min<size_t>(nodes.size(), fault.count));
  return nodes;
}

void starve_node(Simulation& simulation, SimulatedCluster& cluster, const FaultSpec& fault,
                 SimulatedNode& node) {
  spdlog::info("fault starve: node={}", node.host.get_name());
  if (fault.core_count) node.host.set_cpu_quota(CpuQuota{*fault.core_count});
  if (fault.disk_bandwidth) SimulatedCluster::set_disk_bandwidth(node, *fault.disk_bandwidth);
  if (!fault.duration) return;
  simulation.schedule(*fault.duration, [&cluster, &node] {
    node.host.set_cpu_quota(std::nullopt);
    SimulatedCluster::set_disk_bandwidth(node, cluster.get_options().disk.bytes_per_second);
  });
}

}  // namespace

void schedule_starvation(Simulation& simulation, SimulatedCluster& cluster, const FaultSpec& fault) {
  TRACKSPLIT_CHECK(fault.action == FaultAction::starve);
  simulation.schedule(fault.at, [&simulation, &cluster, fault] {
    for (SimulatedNode* node : select_nodes(simulation.get_random(), cluster, fault))
      starve_node(simulation, cluster, fault, *node);
  });
}

}  // namespace tracksplit
