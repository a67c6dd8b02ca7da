#include "bench/cluster_state.h"

#include <set>

namespace tracksplit::bench {
namespace {

/// A silence can begin this long before or after the fault that causes it.
constexpr Duration fault_effect_margin = 1s;
/// The share of a processor's cores that stage work can be expected to use.
constexpr double usable_core_share = 0.8;

}  // namespace

ClusterState::ClusterState(const RunPlan& plan, bool knows_faults)
    : plan_(plan),
      knows_faults_(knows_faults),
      phases_(plan.channels.size()),
      ingest_addresses_(plan.channels.size()) {}

std::string ClusterState::get_ingest_address(uint32_t channel_index) const {
  const std::lock_guard lock(mutex_);
  return ingest_addresses_[channel_index];
}

void ClusterState::set_ingest_address(uint32_t channel_index, const std::string& address) {
  const std::lock_guard lock(mutex_);
  ingest_addresses_[channel_index] = address;
}

void ClusterState::add_node_change(NodeChange change) {
  const std::lock_guard lock(mutex_);
  node_changes_.push_back(std::move(change));
}

void ClusterState::end_node_changes(const std::vector<std::string>& names, Duration end) {
  const std::lock_guard lock(mutex_);
  for (NodeChange& change : node_changes_) {
    if (!change.is_addition && std::ranges::count(names, change.name) != 0)
      change.end = std::min(change.end, end);
  }
}

std::pair<int64_t, int64_t> ClusterState::count_nodes(Role role, Duration start, Duration end) const {
  const std::lock_guard lock(mutex_);
  std::set<std::string_view> affected_names;
  int64_t node_count = plan_.scenario.cluster.get_node_count(role);
  for (const NodeChange& change : node_changes_) {
    if (change.role != role) continue;
    if (change.is_addition) {
      node_count += change.start <= start ? 1 : 0;
    } else if (change.start <= end && start <= change.end) {
      affected_names.insert(change.name);
    }
  }
  return {std::ssize(affected_names), node_count - std::ssize(affected_names)};
}

bool ClusterState::is_processor_outage(Duration start, Duration end) const {
  if (!knows_faults_) return true;
  start -= fault_effect_margin;
  // Two of a channel's three replicas, or every ingest or edge, silence an output whatever its processors do.
  if (count_nodes(Role::merger, start, end).first >= 2 || count_nodes(Role::ingest, start, end).second <= 0 ||
      count_nodes(Role::edge, start, end).second <= 0) {
    return false;
  }
  return count_nodes(Role::video_processor, start, end).first +
             count_nodes(Role::audio_processor, start, end).first >
         0;
}

bool ClusterState::has_capacity(Source pool, Duration start, Duration end) const {
  if (!knows_faults_) return true;
  const auto& [cluster, work] = std::tie(plan_.scenario.cluster, plan_.scenario.work);
  const int64_t node_count =
      count_nodes(pool == Source::video ? Role::video_processor : Role::audio_processor, start, end).second;
  int64_t track_count = 0;
  double core_count = 0;
  for (const ChannelModel& channel : plan_.channels) {
    if (channel.get_stop_time() <= start || get_ingest_address(channel.get_index()).empty()) continue;
    const int64_t language_count = std::ssize(channel.get_group().languages);
    const Duration unit_cost =
        pool == Source::video ? work.video.cpu
                              : work.denoise.cpu + work.captions.cpu + work.translate.cpu * language_count;
    track_count += pool == Source::video ? 1 : 2 + language_count;
    core_count += static_cast<double>(unit_cost.count()) / channel.get_unit_duration(pool, 0).count();
  }
  return node_count > 0 && track_count <= node_count * cluster.tracks_per_node[pool].value_or(UINT32_MAX) &&
         core_count <= usable_core_share * node_count * cluster.processor_cores.value_or(UINT32_MAX);
}

}  // namespace tracksplit::bench
