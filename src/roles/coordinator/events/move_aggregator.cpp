#include "roles/coordinator/events/move_aggregator.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// Every merger has reported within this time.
constexpr Duration completion_delay = 2 * activity_report_interval;
/// Divides a lasting series of moves, as in a drain.
constexpr Duration max_group_duration = 5s;

std::string get_node_name(const ClusterState& state, NodeId id) {
  const NodeEntry* node = state.get_view().find_node(id);
  return node == nullptr ? "" : node->name;
}

std::string describe_moves(const ClusterEvent& event) {
  const auto describe_node = [](const std::string& name) { return name.empty() ? "a removed node" : name; };
  if (event.count > 1)
    return fmt::format("{} tracks left {}: {}", event.count, describe_node(event.node), event.reason);
  return fmt::format("track {} of channel {:?} moved from {} to {}: {}", event.track, event.channel,
                     describe_node(event.node), describe_node(event.target_node), event.reason);
}

void describe_summary(ClusterEvent& summary) {
  summary.text = fmt::format("{} more tracks moved, for any reason; first, {}", summary.count, summary.text);
}

}  // namespace

void MoveAggregator::add_move(const TrackMove& move, Duration unix_time) {
  const ChannelEntry* channel = state_.get_view().find_channel(move.channel);
  if (channel == nullptr || !channel->config || move.track >= channel->config->tracks.size()) return;
  const auto [item, is_new] = groups_.try_emplace({move.from, move.reason});
  Group& group = item->second;
  group.last_report_time = state_.now();
  if (!is_new) {
    ++group.event.count;
    group.event.time = std::min(group.event.time, unix_time);
    return;
  }
  group.first_report_time = state_.now();
  group.event = {.time = unix_time,
                 .type = event_types::tracks_moved,
                 .channel = channel->name,
                 .incarnation = channel->id,
                 .track = channel->config->tracks[move.track].name,
                 .node = get_node_name(state_, move.from),
                 .target_node = get_node_name(state_, move.to),
                 .reason = move.reason};
}

std::vector<ClusterEvent> MoveAggregator::list_pending_events() const {
  std::vector<ClusterEvent> events = limiter_.list_summaries();
  std::ranges::for_each(events, describe_summary);
  for (const auto& [key, group] : groups_)
    events.emplace_back(group.event).text = describe_moves(group.event);
  return events;
}

void MoveAggregator::record_events() {
  const Instant now = state_.now();
  for (ClusterEvent& summary : limiter_.take_summaries(now)) {
    describe_summary(summary);
    state_.record_event(std::move(summary));
  }
  for (auto item = groups_.begin(); item != groups_.end();) {
    Group& group = item->second;
    if (now - group.last_report_time < completion_delay &&
        now - group.first_report_time < max_group_duration) {
      ++item;
      continue;
    }
    ClusterEvent& event = group.event;
    event.text = describe_moves(event);
    if (limiter_.admit_event(event, fmt::format("{} {}", event.time.count(), event.text), now))
      state_.record_event(std::move(event));
    item = groups_.erase(item);
  }
}

}  // namespace tracksplit
