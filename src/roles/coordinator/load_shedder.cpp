#include "roles/coordinator/load_shedder.h"

#include <spdlog/spdlog.h>

#include "base/core/timing.h"
#include "roles/coordinator/admission.h"
#include "roles/coordinator/placement.h"
#include "roles/coordinator/start_pacing.h"

namespace tracksplit {
namespace {

constexpr Duration speed_window = ProgressTracker::speed_window;
/// From a measurement until the channels that stay gain from the end of the others.
constexpr Duration reaction_time = 2 * load_report_interval;
/// Channels end when their acknowledgements are about to be this late. The output is later still.
constexpr Duration max_lag = max_output_delay - 2 * max_commit_queue_time - load_report_interval / 2;
constexpr double min_catch_up_speed = 1.05;
/// This many reports prove that a node has lost CPU time or disk bandwidth.
constexpr int min_shortage_report_count = 3;
/// After a failure, a node that has lost neither is busy with the failover. It must be too slow for this
/// long.
constexpr Duration min_shortage_time = 2 * max_output_delay;
/// The channels that stay need the rest of the capacity to catch up.
constexpr double kept_capacity_share = 0.8;
/// A node is less efficient the further it is behind, so one measurement keeps at least this.
constexpr double min_kept_share = 0.1;
/// A merger that has just returned is busy with its recovery, as are its peers.
constexpr Duration recovery_time = 3 * control_timing.close_timeout;

bool lacks_cpu_time(const NodeStatus& status) {
  return status.load.is_starved || status.history.get_saturation().has_lasted(speed_window);
}

bool is_saturated(const ClusterState& state, NodeId node, Duration min_duration) {
  const LoadHistory& history = state.get_status(node).history;
  return history.has_shortage() || history.get_saturation().has_lasted(min_duration);
}

}  // namespace

bool can_move_replica(const ClusterState& state, const ChannelEntry& channel, NodeId source) {
  if (!channel.config) return false;
  const ReplicaDemand demand = compute_replica_demand(*channel.config);
  return std::ranges::any_of(state.get_view().get_nodes(), [&](const auto& item) {
    const auto& [id, node] = item;
    return node.role == Role::merger && state.is_available(id) && !contains_node(channel.replicas, id) &&
           !is_saturated(state, id, load_report_interval) &&
           !state.get_status(id).history.has_recent_shortage() &&
           !is_machine_taken(state, channel.replicas, source, node) &&
           find_exhausted_resource(state, node, demand) == nullptr;
  });
}

void LoadShedder::add_progress(NodeId ingest, const std::vector<ChannelProgress>& channels, Instant now) {
  const NodeEntry* node = state_.get_view().find_node(ingest);
  if (node != nullptr && node->role == Role::ingest) progress_.add_report(ingest, channels, now);
}

LoadShedder::Actions LoadShedder::plan_actions(Instant now) {
  progress_.expire_reports(now);
  std::erase_if(removals_,
                [&](const auto& item) { return now - item.second.time > 2 * reaction_time + speed_window; });
  std::erase_if(shortages_,
                [&](const auto& item) { return state_.now() - item.second.last_time > speed_window; });
  Actions actions;
  if (!progress_.has_delayed_channel()) return actions;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if ((node.role != Role::merger && node.role != Role::ingest) || !is_saturated(state_, id, speed_window))
      continue;
    Channels channels = list_limited_channels(node);
    reduce_node_load(node, channels, actions);
    if (node.role != Role::merger) continue;
    // The channels that a merger leads can be much slower than the mean.
    std::erase_if(channels,
                  [merger = id](const ChannelEntry* channel) { return channel->replicas.front() != merger; });
    reduce_node_load(node, std::move(channels), actions);
  }
  for (const auto& [id, reason] : actions.ended_channels) removals_[id] = {progress_.find_ingest(id), now};
  for (const auto& [ingest, message] : actions.moves) removals_[message.channel] = {ingest, now};
  return actions;
}

bool LoadShedder::has_lost_capacity(NodeId node) const {
  const NodeStatus& status = state_.get_status(node);
  // The reports of a node that has paused or failed since are outdated.
  return status.history.has_shortage(min_shortage_report_count) && !status.is_suspected;
}

LoadShedder::Channels LoadShedder::list_limited_channels(const NodeEntry& node) const {
  const auto is_slow = [this](NodeId merger) {
    return state_.is_available(merger) && is_saturated(state_, merger, load_report_interval);
  };
  const auto has_recent_shortage = [this](NodeId merger) {
    return state_.get_status(merger).history.has_recent_shortage();
  };
  const auto is_absent = [this](NodeId merger) { return state_.get_node_state(merger) >= NodeState::down; };
  const auto is_recovering = [this](NodeId merger) {
    if (!state_.is_available(merger)) return false;
    const std::optional<Instant>& time = state_.get_status(merger).return_time;
    return time && state_.now() - *time < recovery_time && !has_lost_capacity(merger);
  };
  const bool lacks_cpu = lacks_cpu_time(state_.get_status(node.id));
  // A high sync latency or a failure delays a channel whatever the load, so ending others would not help.
  const auto explains_delay = [this](NodeId merger) {
    if (state_.get_view().find_node(merger) == nullptr) return false;
    const NodeStatus& status = state_.get_status(merger);
    if (!status.is_connected) return state_.now() - status.disconnect_time < max_output_delay;
    const NodeLoad& load = status.load;
    return status.history.has_disk_delay() && !load.disk.lacks_bandwidth && !load.disk.is_congested &&
           load.queueing_delay < max_queueing_delay;
  };
  const auto is_limited = [&](const ChannelEntry& channel) {
    if (std::ranges::any_of(channel.replicas, explains_delay) ||
        std::ranges::any_of(channel.retiring, explains_delay))
      return false;
    if (node.role == Role::merger) {
      // Beside an absent merger, one congested disk is an outage and not a lack of capacity.
      const auto& replicas = channel.replicas;
      return contains_node(replicas, node.id) && std::ranges::none_of(replicas, is_recovering) &&
             (std::ranges::count_if(replicas, is_slow) > 1 ||
              (lacks_cpu &&
               (std::ranges::any_of(replicas, is_absent) ||
                (replicas.front() == node.id && std::ranges::all_of(replicas, has_recent_shortage)))));
    }
    const auto removal = removals_.find(channel.id);
    return (removal == removals_.end() ? progress_.find_ingest(channel.id) : removal->second.ingest) ==
           node.id;
  };
  Channels channels;
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    if ((channel.state == ChannelState::live || removals_.contains(id)) && is_limited(channel))
      channels.push_back(&channel);
  }
  std::ranges::sort(channels, std::greater(), &ChannelEntry::timeline_start);
  return channels;
}

bool LoadShedder::confirm_shortage(NodeId node, double speed) {
  Shortage& shortage = shortages_.try_emplace(node, Shortage{state_.now(), state_.now()}).first->second;
  shortage.last_time = state_.now();
  const auto has_failed_recently = [this](const auto& item) {
    const NodeStatus& status = state_.get_status(item.first);
    const std::optional<Instant> time = status.is_connected ? status.return_time : status.disconnect_time;
    return status.is_suspected || (time && state_.now() - *time < recovery_time);
  };
  // Its cores may have become slower, which its CPU time does not show. A stall is no evidence of that.
  const bool is_unexplained = speed >= min_kept_share &&
                              state_.get_status(node).history.get_saturation().has_lasted(speed_window) &&
                              std::ranges::none_of(state_.get_view().get_nodes(), has_failed_recently);
  return has_lost_capacity(node) || is_unexplained ||
         shortage.last_time - shortage.start_time >= min_shortage_time;
}

void LoadShedder::reduce_node_load(const NodeEntry& node, Channels channels, Actions& actions) {
  const auto measured_count = static_cast<double>(channels.size());
  const size_t removed_count = std::erase_if(
      channels, [this](const ChannelEntry* channel) { return removals_.contains(channel->id); });
  if (channels.empty()) return;
  const auto [mean_speed, lag, slowest_speed, recent_speed] = progress_.measure_progress(channels);
  if (lag < load_report_interval) return;
  spdlog::debug("channels are behind: node={:?} channel_count={} lag_ms={} speed={:.2f} recent_speed={:.2f}",
                node.name, channels.size(), lag / 1ms, mean_speed, recent_speed);
  if (std::max(slowest_speed, recent_speed) >= min_catch_up_speed) return;
  const double earlier_speed = 2 * slowest_speed - recent_speed;
  const bool is_confirmed = confirm_shortage(node.id, std::min(earlier_speed, recent_speed));
  const double speed = std::clamp(mean_speed, 0.0, 1.0);
  // A move costs a publisher only one reconnect, so its threshold is lower than that for ending a channel.
  const bool can_move_publishers = node.role == Role::ingest && find_spare_ingest(state_) != nullptr;
  if (lag + (1 - std::clamp(slowest_speed, 0.0, 1.0)) * reaction_time <
      max_lag / (can_move_publishers ? 2 : 1))
    return;
  // A removal itself costs time, so only an estimate that was far too high is corrected before it shows.
  if (removed_count != 0 && 2 * speed * measured_count > static_cast<double>(channels.size())) return;
  const double kept_share = std::max(speed * kept_capacity_share, can_move_publishers ? 0 : min_kept_share);
  const size_t kept_count =
      std::max<size_t>(static_cast<size_t>(measured_count * kept_share), can_move_publishers ? 0 : 1);
  channels.resize(channels.size() - std::min(kept_count, channels.size()));

  if (can_move_publishers) {
    for (const ChannelEntry* channel : channels) {
      const NodeEntry* target = find_spare_ingest(state_);
      if (target == nullptr) break;
      count_start(state_, {target->id});
      actions.moves.push_back({node.id, {channel->id, target->client_address}});
    }
    return;
  }
  const auto can_move = [&](const ChannelEntry* channel) {
    return can_move_replica(state_, *channel, node.id);
  };
  if (node.role == Role::merger && std::ranges::any_of(channels, can_move)) return;
  // Only a merger that lacks CPU time can be so overloaded that it commits nothing. An ingest or a disk
  // without any progress has failed.
  const bool may_stall = node.role == Role::merger && lacks_cpu_time(state_.get_status(node.id));
  // When an outage ends, the first channel that resumes raises the mean while the others still stand still.
  const bool is_stalled = std::min(speed, std::max(slowest_speed, recent_speed)) < ProgressTracker::min_speed;
  if (!is_confirmed || (is_stalled && !may_stall)) return;
  for (const ChannelEntry* channel : channels) {
    actions.ended_channels.try_emplace(channel->id,
                                       fmt::format("the cluster has lost capacity and ends its newest "
                                                   "channels: node {:?} carries {:.0f}% of its load",
                                                   node.name, speed * 100));
  }
}

}  // namespace tracksplit
