#include "roles/merger/drain_policy.h"

#include "channel/replication/quorum.h"

namespace tracksplit {

DrainView describe_drain(const ChannelScheduler& channels, const Directory& directory) {
  const NodeId self = directory.get_self_id();
  const auto is_up = [&](NodeId node) {
    const NodeEntry* entry = directory.find_node(node);
    return entry != nullptr && entry->state == NodeState::up;
  };
  const size_t other_merger_count = std::ranges::count_if(directory.get_nodes(), [&](const auto& item) {
    return item.second.role == Role::merger && item.second.state == NodeState::up && item.first != self;
  });
  // The view counts as current only once it shows this merger as draining. Of two mergers that drain
  // together, the later one then also sees the drain of the earlier one.
  const bool is_directory_current = directory.is_coordinator_reachable() && !is_up(self);
  DrainView view{
      .replica_count = channels.get_slots().size(),
      .has_spare = directory.is_coordinator_reachable() && other_merger_count >= replication_factor};
  for (const auto& [id, slot] : channels.get_slots()) {
    const Replica& replica = slot.channel.get_replica();
    const Membership& membership = replica.get_log().get_membership();
    const bool has_vote = is_voter(membership, self);
    // Without a leader, as just after a handover, it cannot know whether the other voters are caught up.
    if (replica.is_leader() || replica.is_needed_by_leader() || (has_vote && !replica.has_live_leader())) {
      ++view.active_count;
    }
    if (has_vote && (!is_directory_current || !is_quorum(membership, is_up))) ++view.dependent_count;
    // The coordinator lists a former voter until two others hold the history.
    const ChannelEntry* entry = directory.find_channel(id);
    if (!has_vote && entry != nullptr && contains_node(entry->retiring, self)) {
      ++view.dependent_count;
      view.served_entry_count += slot.channel.get_served_entry_count();
    }
  }
  return view;
}

bool DrainPolicy::may_leave(const DrainView& view, Instant now) {
  const bool has_served =
      std::exchange(served_entry_count_, view.served_entry_count) != view.served_entry_count;
  if (has_served || dependent_count_ == 0 || view.dependent_count < dependent_count_) progress_time_ = now;
  dependent_count_ = view.dependent_count;
  if (view.dependent_count != 0) return now - progress_time_ >= timeout;
  const bool can_move_replicas = view.has_spare && view.replica_count != 0;
  return (view.active_count == 0 && !can_move_replicas) || now - start_time_ >= timeout;
}

}  // namespace tracksplit
