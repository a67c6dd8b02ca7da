#include "bench/cluster_state.h"

#include <set>

namespace tracksplit::bench {
namespace {

/// A node that returns or joins counts after this time, in which its process starts and reads its disk.
constexpr Duration node_start_time = 1s;
/// The time in which the guarantees give the channels of a failed merger three voters again.
constexpr Duration max_repair_time = 3s;
/// The share of a processor's cores that stage work can be expected to use.
constexpr double usable_core_share = 0.8;

}  // namespace

ClusterState::ClusterState(const RunPlan& plan, bool has_fault_records)
    : plan_(plan),
      has_fault_records_(has_fault_records),
      channels_(plan.channels.size()),
      ingest_addresses_(plan.channels.size()) {
  for (const ChannelModel& channel : plan.channels) {
    services_.push_back({.name = channel.get_name(),
                         .exceeds_reservation = channel.get_group().exceeds_reservation(),
                         .keyframe_interval = channel.get_group().keyframe_interval,
                         .stop_time = channel.get_last_send_time()});
  }
}

std::vector<ChannelService> ClusterState::list_services() const {
  const std::lock_guard lock(mutex_);
  std::vector<ChannelService> services = services_;
  std::erase_if(services,
                [](const ChannelService& service) { return service.first_incarnation == ChannelId::none; });
  return services;
}

ChannelPhase ClusterState::get_phase(uint32_t channel_index) const {
  if (channels_[channel_index].end_time.load() != unbounded_time) return ChannelPhase::ended;
  return get_admission_time(channel_index) ? ChannelPhase::live : ChannelPhase::pending;
}

std::optional<Duration> ClusterState::get_admission_time(uint32_t channel_index) const {
  const Duration time = channels_[channel_index].admission_time;
  return time == unbounded_time ? std::nullopt : std::optional(time);
}

Duration ClusterState::get_last_send_time(const ChannelModel& channel) const {
  return std::min(channel.get_last_send_time(), channels_[channel.get_index()].end_time.load());
}

Duration ClusterState::get_sending_time(const ChannelModel& channel, TimeInterval interval) const {
  // The output runs behind the publisher, so an outage silences it for its whole length, not just the
  // overlap.
  const Duration last_send_time = get_last_send_time(channel);
  Duration sending_time = std::min(interval.end, last_send_time) - interval.start;
  for (const PublisherOutage& outage : channel.get_outages()) {
    if (outage.start < interval.end && interval.start < outage.end && outage.start < last_send_time)
      sending_time -= outage.end - outage.start;
  }
  return std::max(sending_time, 0us);
}

std::string ClusterState::get_ingest_address(uint32_t channel_index) const {
  const std::lock_guard lock(mutex_);
  return ingest_addresses_[channel_index];
}

void ClusterState::set_ingest_address(uint32_t channel_index, const std::string& address) {
  const std::lock_guard lock(mutex_);
  ingest_addresses_[channel_index] = address;
  services_[channel_index].record_nodes(Role::ingest, {address});
}

void ClusterState::add_node_change(NodeChange change) {
  const std::lock_guard lock(mutex_);
  update_shortage(node_changes_.emplace_back(std::move(change)).start);
}

void ClusterState::end_node_changes(size_t fault_index, Duration now) {
  const std::lock_guard lock(mutex_);
  for (NodeChange& change : node_changes_) {
    if (change.fault_index == fault_index) change.end = now;
  }
  update_shortage(now);
}

void ClusterState::record_node_exit(const std::string& name, Duration now) {
  const std::lock_guard lock(mutex_);
  const auto last_change =
      std::ranges::find(node_changes_.rbegin(), node_changes_.rend(), name, &NodeChange::name);
  if (last_change == node_changes_.rend() || last_change->effect != NodeEffect::degraded) return;
  last_change->effect = NodeEffect::unavailable;
  update_shortage(now);
}

int64_t ClusterState::count_nodes(Role role, TimeInterval interval, NodeEffect max_effect) const {
  const std::lock_guard lock(mutex_);
  std::set<std::string_view> affected_names;
  int64_t node_count = plan_.scenario.cluster.get_node_count(role);
  for (const NodeChange& change : node_changes_) {
    if (change.role != role) continue;
    if (change.effect == NodeEffect::added) {
      node_count += change.start <= interval.start ? 1 : 0;
    } else if (change.effect <= max_effect && change.start <= interval.end && interval.start < change.end) {
      affected_names.insert(change.name);
    }
  }
  return node_count - std::ssize(affected_names);
}

void ClusterState::update_shortage(Duration now) {
  const auto count_available = [&](Role role) {
    return count_nodes(role, {now, now}, NodeEffect::unavailable);
  };
  const auto failed_merger_count = std::ranges::count_if(node_changes_, [&](const NodeChange& change) {
    return change.role == Role::merger && change.effect == NodeEffect::unavailable && now < change.end;
  });
  // Only the coordinators can give other mergers to a channel that has lost two of its own.
  const bool has_control_plane =
      2 * count_available(Role::coordinator) > plan_.scenario.cluster.get_node_count(Role::coordinator);
  const bool has_data_plane = can_carry_channel(count_available(Role::ingest), count_available(Role::merger),
                                                count_available(Role::edge));
  set_shortage(!has_data_plane || (!has_control_plane && failed_merger_count >= 2), now);
}

void ClusterState::set_shortage(bool is_short, Duration time) {
  const std::lock_guard lock(mutex_);
  if (!shortages_.empty() && time <= shortages_.back().end) {
    Duration& end = shortages_.back().end;
    end = is_short ? unbounded_time : std::min(end, time + node_start_time);
  } else if (is_short) {
    shortages_.push_back({.start = time});
  }
}

std::vector<TimeInterval> ClusterState::get_shortages() const {
  const std::lock_guard lock(mutex_);
  return shortages_;
}

bool ClusterState::has_edge_reserve(TimeInterval interval) const {
  const int64_t edge_count = plan_.scenario.cluster.get_node_count(Role::edge);
  return count_nodes(Role::edge, interval, NodeEffect::degraded) >= std::max<int64_t>(edge_count - 1, 1);
}

bool ClusterState::has_capacity(Source pool, Duration start, Duration end) const {
  if (!has_fault_records_) return true;
  const auto& [cluster, work] = std::tie(plan_.scenario.cluster, plan_.scenario.work);
  const int64_t node_count =
      count_nodes(pool == Source::video ? Role::video_processor : Role::audio_processor, {start, end},
                  NodeEffect::degraded);
  int64_t track_count = 0;
  double core_count = 0;
  for (const ChannelModel& channel : plan_.channels) {
    if (std::min(channel.get_stop_time(), channels_[channel.get_index()].end_time.load()) <= start ||
        get_ingest_address(channel.get_index()).empty())
      continue;
    const int64_t language_count = std::ssize(channel.get_group().languages);
    const Duration unit_cost =
        pool == Source::video ? work.video.cpu
                              : work.denoise.cpu + work.captions.cpu + work.translate.cpu * language_count;
    track_count += pool == Source::video ? 1 : 2 + language_count;
    core_count += static_cast<double>(unit_cost.count()) /
                  channel.get_unit_duration(pool, channel.get_unit_count(pool)).count();
  }
  return node_count > 0 && track_count <= node_count * cluster.tracks_per_node[pool].value_or(UINT32_MAX) &&
         core_count <= usable_core_share * node_count * cluster.processor_cores.value_or(UINT32_MAX);
}

bool ClusterState::may_end_channel(const ChannelModel& channel, Duration now) const {
  const ChannelGroup& group = channel.get_group();
  if (group.exceeds_reservation()) return true;
  const std::lock_guard lock(mutex_);
  // The cluster may have decided just before a fault ended.
  const Duration start = now - max_resume_time;
  if (!shortages_.empty() && shortages_.back().end >= start) return true;
  if (!has_fault_records_) return group.may_be_refused;
  return std::ranges::any_of(node_changes_, [&](const NodeChange& change) {
    if (change.effect == NodeEffect::added || change.role == Role::coordinator || change.role == Role::edge ||
        change.start < get_admission_time(channel.get_index()) || change.end < start) {
      return false;
    }
    // The scenario determines only the processors' capacity. For other resources, each channel group states
    // whether it must be admitted.
    const std::optional<Source> pool = get_processor_pool(change.role);
    return pool ? !has_capacity(*pool, start, now) : group.may_be_refused;
  });
}

bool ClusterState::may_lose_majority() const {
  if (!has_fault_records_) return true;
  const std::lock_guard lock(mutex_);
  const auto is_merger_failure = [](const NodeChange& change) {
    return change.role == Role::merger && change.effect == NodeEffect::unavailable;
  };
  for (const NodeChange& second : node_changes_) {
    if (!is_merger_failure(second)) continue;
    const TimeInterval repair{second.start - max_repair_time, second.start - 1us};
    const TimeInterval node_start{repair.start - node_start_time, repair.end};
    const bool could_repair = count_nodes(Role::merger, node_start, NodeEffect::degraded) >= 3 &&
                              count_nodes(Role::coordinator, node_start, NodeEffect::degraded) >=
                                  plan_.scenario.cluster.get_node_count(Role::coordinator);
    for (const NodeChange& first : node_changes_) {
      if (!is_merger_failure(first) || first.name == second.name || first.start > second.start) continue;
      if (first.start > repair.start || !could_repair) return true;
    }
  }
  return false;
}

}  // namespace tracksplit::bench
