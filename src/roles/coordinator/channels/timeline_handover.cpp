#include "roles/coordinator/channels/timeline_handover.h"

namespace tracksplit {
namespace {

/// False if the leader of `channel` may have run without a link to this coordinator, as takeovers need none.
bool has_current_report(const ClusterState& state, const ChannelEntry& channel) {
  const NodeId leader = state.get_status(channel.id).leader;
  return state.get_view().find_node(leader) != nullptr &&
         state.now() < state.get_status(leader).report_time + max_output_delay;
}

bool may_be_cut_off(const ClusterState& state, NodeId node) {
  return state.get_view().find_node(node) != nullptr &&
         (!state.get_status(node).is_connected || state.get_status(node).is_suspected);
}

}  // namespace

void extend_timeline(ClusterState& state, ChannelEntry channel, const ChannelReport& report) {
  if (report.timeline_limit <= channel.timeline_limit && report.session_id == channel.session_id &&
      report.timestamp_offset == channel.timestamp_offset &&
      channel.unconfirmed_predecessor == ChannelId::none && report.backup_ingests == channel.backup_ingests)
    return;
  channel.timeline_limit = std::max(channel.timeline_limit, report.timeline_limit);
  channel.previous_end.add_replaced_session(std::exchange(channel.session_id, report.session_id));
  std::erase(channel.previous_end.replaced_session_ids, report.session_id);
  channel.timestamp_offset = report.timestamp_offset;
  channel.unconfirmed_predecessor = ChannelId::none;
  channel.backup_ingests = report.backup_ingests;
  state.put_channel(std::move(channel));
}

void inherit_timeline(const ClusterState& state, ChannelEntry& successor, const ChannelEntry& predecessor) {
  successor.timeline_start = predecessor.timeline_start;
  successor.timeline_floor = predecessor.timeline_limit;
  if (successor.timeline_floor) successor.timeline_limit = *successor.timeline_floor + timeline_reservation;
  successor.previous_end = predecessor.previous_end;
  // Otherwise every session starts at the floor.
  if (predecessor.unconfirmed_predecessor != ChannelId::none) return;
  successor.session_id = predecessor.session_id;
  successor.timestamp_offset = predecessor.timestamp_offset;
  // A backup that is cut off together with the majority takes the old log over, and moves its timeline on.
  std::ranges::copy_if(predecessor.backup_ingests, std::back_inserter(successor.backup_ingests),
                       std::bind_front(may_be_cut_off, std::cref(state)));
  if (!successor.backup_ingests.empty() || !has_current_report(state, predecessor))
    successor.unconfirmed_predecessor = predecessor.id;
}

void record_timeline_end(ClusterState& state, NodeId merger, ChannelId channel, const TimelineEnd& end) {
  const ChannelEntry* entry = state.get_view().find_channel(channel);
  if (entry == nullptr || !(contains_node(entry->replicas, merger) || contains_node(entry->retiring, merger)))
    return;
  const ChannelEntry& latest = *state.get_view().find_channel_by_name(entry->name);
  if (!latest.is_continuation_of(channel)) return;
  ChannelEntry updated = latest;
  updated.previous_end.merge_from(end);
  // This confirms no session: the replica may be outdated, and the leader may have started at the floor
  // already.
  if (updated != latest) state.put_channel(std::move(updated));
}

void record_acknowledged_end(ClusterState& state, ChannelId channel, const TimelineEnd& end) {
  const ChannelEntry* entry = state.get_view().find_channel(channel);
  if (entry == nullptr) return;
  if (entry->state < ChannelState::stopping)
    return state.get_status(channel).acknowledged_end.merge_from({end.last_timestamps});
  ChannelEntry updated = *entry;
  updated.acknowledged_end.merge_from({end.last_timestamps});
  if (updated != *entry) state.put_channel(std::move(updated));
}

}  // namespace tracksplit
