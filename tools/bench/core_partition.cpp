#include "bench/core_partition.h"

#include <fmt/format.h>

#include <numeric>

#include "base/net/socket.h"

namespace tracksplit::bench {

CorePartition::CorePartition(const ClusterSpec& cluster, const cpu_set_t& usable_cores)
    : shared_cores_(usable_cores) {
  const int64_t pinned_count = std::inner_product(cluster.node_counts.begin(), cluster.node_counts.end(),
                                                  cluster.pinned_core_counts.begin(), int64_t{0});
  if (pinned_count >= CPU_COUNT(&usable_cores)) {
    throw std::runtime_error(
        fmt::format("cluster.pinned_cores needs {} cores and the load another, but only {} are usable",
                    pinned_count, CPU_COUNT(&usable_cores)));
  }
  size_t core_index = 0;
  for (size_t role = 0; role < role_names.size(); ++role) {
    const uint32_t core_count = cluster.pinned_core_counts[role];
    for (uint32_t node_index = 0; core_count != 0 && node_index < cluster.node_counts[role]; ++node_index) {
      cpu_set_t& cores = pinned_roles_[static_cast<Role>(role)].node_cores.emplace_back();
      for (; std::cmp_less(CPU_COUNT(&cores), core_count); ++core_index) {
        if (CPU_ISSET(core_index, &usable_cores)) CPU_SET(core_index, &cores);
        CPU_CLR(core_index, &shared_cores_);
      }
    }
  }
}

cpu_set_t CorePartition::assign_cores(Role role, const std::string& node_name) {
  const auto found = pinned_roles_.find(role);
  if (found == pinned_roles_.end()) return shared_cores_;
  auto& [node_cores, node_indexes] = found->second;
  const size_t node_index = node_indexes.try_emplace(node_name, node_indexes.size()).first->second;
  return node_cores[node_index % node_cores.size()];
}

cpu_set_t read_thread_affinity() {
  cpu_set_t cores;
  check_system_call(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return cores;
}

ScopedAffinity::ScopedAffinity(const cpu_set_t& cores) {
  check_system_call(sched_setaffinity(0, sizeof cores, &cores), "sched_setaffinity");
}

}  // namespace tracksplit::bench
