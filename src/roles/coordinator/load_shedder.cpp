#include "roles/coordinator/load_shedder.h"

#include <fmt/format.h>

#include <cmath>

#include "roles/coordinator/admission.h"
#include "roles/coordinator/placement.h"
#include "roles/coordinator/start_pacing.h"

namespace tracksplit {
namespace {

/// The speed of a channel is measured over this time.
constexpr Duration speed_window = 6 * load_report_interval;
/// Channels are ended only once they have lost this much on average, and are not catching up.
constexpr Duration max_mean_lag = 1500ms;
constexpr double min_catch_up_speed = 1.05;
/// One must also have lost this much, which is more than CPU steal on a shared host causes. Until then
/// ingests serve the oldest channels first.
constexpr Duration max_channel_lag = 15s;
/// The number of channels to end follows from the mean speed over at least this time.
constexpr Duration min_shortage_time = 4s;
/// The channels that stay need the rest of the capacity to catch up.
constexpr double kept_capacity_share = 0.8;
/// A node is less efficient the further it is behind, so one measurement does not end more than this.
constexpr double max_shed_share = 0.9;
/// Channels that stand still at a congested disk would not gain from the end of others.
constexpr double min_speed = 0.02;
/// A merger that has just returned is busy with its recovery, as are its peers.
constexpr Duration recovery_time = 15s;

}  // namespace

void LoadShedder::add_progress(NodeId ingest, const std::vector<ChannelProgress>& channels) {
  const Instant now = state_.now();
  for (const auto& [id, acknowledged_time] : channels) {
    DelayedChannel& channel = delayed_channels_[id];
    channel.ingest = ingest;
    Duration step{};
    if (acknowledged_time)
      step = *acknowledged_time -
             std::exchange(channel.acknowledged_time, acknowledged_time).value_or(*acknowledged_time);
    auto& samples = channel.samples;
    const Duration lag =
        samples.empty() ? 0us : samples.back().lag + (now - samples.back().time) - std::max(step, 0us);
    samples.push_back({now, std::max(lag, 0us)});
    while (samples.size() > 2 && now - samples[1].time >= speed_window) samples.pop_front();
  }
}

LoadShedder::Actions LoadShedder::plan_actions() {
  const Instant now = state_.now();
  std::erase_if(delayed_channels_,
                [&](const auto& item) { return now - item.second.samples.back().time > speed_window; });
  std::erase_if(next_action_times_, [&](const auto& item) { return item.second <= now; });
  std::erase_if(shortages_, [&](const auto& item) { return now - item.second.last_time > speed_window; });
  Actions actions;
  if (delayed_channels_.empty()) return actions;
  // An overloaded leader takes a while to output the last units of a channel, and the others to recover.
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    if (channel.shed_reason.empty() || channel.state != ChannelState::stopping ||
        now - state_.get_status(id).state_time > recovery_time)
      continue;
    for (const NodeId merger : channel.replicas) next_action_times_[merger] = now + recovery_time / 2;
  }
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    const bool carries_channels = node.role == Role::merger || node.role == Role::ingest;
    if (carries_channels && is_saturated(id, speed_window) && !next_action_times_.contains(id))
      reduce_node_load(node, actions);
  }
  return actions;
}

bool LoadShedder::is_saturated(NodeId node, Duration min_duration) const {
  const NodeStatus& status = state_.get_status(node);
  const SustainedCondition& congestion = status.history.get_congestion();
  // A congested log with fast syncs is full. Expiry frees its space, and the end of a channel does not.
  const bool lacks_disk_bandwidth = congestion.is_sustained() && congestion.has_lasted(min_duration) &&
                                    status.load.disk.sync_delay >= max_queueing_delay;
  return lacks_disk_bandwidth || status.history.get_saturation().has_lasted(min_duration);
}

std::vector<const ChannelEntry*> LoadShedder::list_limited_channels(const NodeEntry& node) const {
  const auto is_slow = [this](NodeId merger) {
    return state_.is_available(merger) && is_saturated(merger, load_report_interval);
  };
  const auto is_absent = [this](NodeId merger) { return state_.get_node_state(merger) >= NodeState::down; };
  const auto is_recovering = [this](NodeId merger) {
    if (!state_.is_available(merger)) return false;
    const std::optional<Instant>& time = state_.get_status(merger).return_time;
    return time && state_.now() - *time < recovery_time;
  };
  const bool lacks_cpu = state_.get_status(node.id).history.get_saturation().has_lasted(speed_window);
  const auto is_limited = [&](const ChannelEntry& channel) {
    if (node.role == Role::merger) {
      // Beside an absent merger, one congested disk is an outage and not a lack of capacity.
      const auto& replicas = channel.replicas;
      return contains_node(replicas, node.id) && std::ranges::none_of(replicas, is_recovering) &&
             (std::ranges::count_if(replicas, is_slow) > 1 ||
              (lacks_cpu && std::ranges::any_of(replicas, is_absent)));
    }
    const auto delayed = delayed_channels_.find(channel.id);
    return delayed != delayed_channels_.end() && delayed->second.ingest == node.id;
  };
  std::vector<const ChannelEntry*> channels;
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    if (channel.state == ChannelState::live && is_limited(channel)) channels.push_back(&channel);
  }
  std::ranges::sort(channels, std::greater(), &ChannelEntry::timeline_start);
  return channels;
}

LoadShedder::Progress LoadShedder::measure_progress(const std::vector<const ChannelEntry*>& channels) const {
  const auto channel_count = static_cast<double>(channels.size());
  const auto compute_loss = [&](const Sample& first, const Sample& last) {
    if (last.time == first.time) return 0.0;
    return std::chrono::duration<double>(last.lag - first.lag) / (last.time - first.time) / channel_count;
  };
  Progress mean{.speed = 1, .half_speeds = {1, 1}};
  for (const ChannelEntry* channel : channels) {
    const auto delayed = delayed_channels_.find(channel->id);
    if (delayed == delayed_channels_.end()) continue;
    const auto& samples = delayed->second.samples;
    mean.lag += samples.back().lag / std::ssize(channels);
    mean.max_lag = std::max(mean.max_lag, samples.back().lag);
    mean.speed -= compute_loss(samples.front(), samples.back());
    mean.half_speeds[0] -= compute_loss(samples.front(), samples[samples.size() / 2]);
    mean.half_speeds[1] -= compute_loss(samples[samples.size() / 2], samples.back());
  }
  return mean;
}

bool LoadShedder::can_move_replica(const ChannelEntry& channel, NodeId source) const {
  if (!channel.config) return false;
  const ReplicaDemand demand = compute_replica_demand(*channel.config);
  return std::ranges::any_of(state_.get_view().get_nodes(), [&](const auto& item) {
    const auto& [id, node] = item;
    return node.role == Role::merger && state_.is_available(id) && !contains_node(channel.replicas, id) &&
           !is_saturated(id, load_report_interval) &&
           !is_machine_taken(state_, channel.replicas, source, node) &&
           find_exhausted_resource(state_, node, demand) == nullptr;
  });
}

std::optional<double> LoadShedder::confirm_shortage(NodeId node, double speed) {
  Shortage& shortage = shortages_.try_emplace(node, Shortage{state_.now(), state_.now()}).first->second;
  shortage.progress += speed * (state_.now() - std::exchange(shortage.last_time, state_.now()));
  const Duration duration = shortage.last_time - shortage.start_time;
  if (duration < min_shortage_time) return std::nullopt;
  return shortage.progress / duration;
}

void LoadShedder::reduce_node_load(const NodeEntry& node, Actions& actions) {
  std::vector<const ChannelEntry*> channels = list_limited_channels(node);
  if (channels.empty()) return;
  const Progress progress = measure_progress(channels);
  // A move costs a publisher one reconnect, so it needs less evidence than an end.
  const bool can_move_publishers = node.role == Role::ingest && find_spare_ingest(state_) != nullptr;
  if (progress.lag < (can_move_publishers ? max_mean_lag / 3 : max_mean_lag) ||
      std::ranges::max(progress.half_speeds) >= min_catch_up_speed)
    return;
  const auto count_excess_channels = [&](double speed, double max_share) {
    const double share = std::clamp(1 - speed * kept_capacity_share, 0.0, max_share);
    return static_cast<size_t>(std::ceil(static_cast<double>(channels.size()) * share));
  };

  if (can_move_publishers) {
    channels.resize(count_excess_channels(progress.speed, 1));
    for (const ChannelEntry* channel : channels) {
      const NodeEntry* target = find_spare_ingest(state_);
      if (target == nullptr) break;
      count_start(state_, {target->id});
      actions.moves.push_back({node.id, {channel->id, target->client_address}});
    }
    next_action_times_[node.id] = state_.now() + speed_window;
    return;
  }
  const auto can_move = [&](const ChannelEntry* channel) { return can_move_replica(*channel, node.id); };
  if (node.role == Role::merger && std::ranges::any_of(channels, can_move)) return;
  // Mergers that lack CPU time can be too slow for any commit. An ingest cannot.
  const bool may_stall = node.role == Role::merger &&
                         state_.get_status(node.id).history.get_saturation().has_lasted(speed_window);
  if (std::ranges::min(progress.half_speeds) < min_speed && !may_stall) return;
  const std::optional<double> speed = confirm_shortage(node.id, progress.speed);
  if (!speed || progress.max_lag < max_channel_lag) return;
  next_action_times_[node.id] = state_.now() + 2 * speed_window;
  channels.resize(std::min(count_excess_channels(*speed, max_shed_share), channels.size() - 1));
  for (const ChannelEntry* channel : channels) {
    actions.ended_channels.try_emplace(channel->id,
                                       fmt::format("the cluster has lost capacity and ends its newest "
                                                   "channels: node {:?} carries {:.0f}% of its load",
                                                   node.name, std::clamp(*speed, 0.0, 1.0) * 100));
  }
}

}  // namespace tracksplit
