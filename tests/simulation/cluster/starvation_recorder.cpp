#include "simulation/cluster/starvation_recorder.h"

namespace tracksplit {
namespace {

bool is_starved(SimulatedNode& node, const DiskOptions& planned_disk) {
  if (node.host.has_cpu_quota()) return true;
  if (node.process == nullptr) return false;
  std::optional<SimulatedLogStore>& store = node.process->log_store;
  return store && store->get_options().bytes_per_second != planned_disk.bytes_per_second;
}

}  // namespace

void StarvationRecorder::observe_cluster(SimulatedCluster& cluster, std::deque<ChannelWorkload>& workloads,
                                         Duration now) {
  std::map<ChannelId, bench::NodeNames> mergers;
  for (SimulatedNode& node : cluster.get_nodes()) {
    const std::string& name = node.host.get_name();
    if (is_starved(node, cluster.get_options().disk)) {
      if (open_indexes_.try_emplace(name, starvations_.size()).second)
        starvations_.push_back({name, {now}, node.role});
    } else if (const auto open = open_indexes_.extract(name)) {
      starvations_[open.mapped()].interval.end = now;
    }
    if (node.process == nullptr) continue;
    for (const auto& [channel, replica] : node.data.disk.replicas) mergers[channel].insert(name);
  }
  for (ChannelWorkload& workload : workloads) {
    // A new channel may not be on its third disk yet.
    const bench::NodeNames& names = mergers[workload.get_current_incarnation()];
    if (names.size() >= 3) workload.get_service().record_nodes(Role::merger, names);
  }
}

}  // namespace tracksplit
