#include "roles/coordinator/channels/quorum_loss.h"

#include "base/core/timing.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/placement/connectivity.h"

namespace tracksplit {
namespace {

/// A failover needs several syncs in sequence on each remaining disk.
constexpr Duration max_failover_sync_delay = 100ms;
/// The detection of a failure, an election and the first commit.
constexpr Duration failover_time = 3 * default_timing.silence_timeout;

/// False if the disks are slow everywhere, as on a shared volume. A successor would then gain nothing.
bool has_fast_quorum(const ClusterState& state) {
  const auto is_fast = [&](const auto& item) {
    const auto& [id, node] = item;
    if (node.role != Role::merger || !state.is_eligible(id)) return false;
    const NodeStatus& status = state.get_status(id);
    return !status.is_suspected && !has_slow_disk(state, status) &&
           status.load.disk.sync_delay < max_failover_sync_delay;
  };
  return std::cmp_greater(std::ranges::count_if(state.get_view().get_nodes(), is_fast),
                          replication_factor / 2);
}

/// Whether a running merger explains why its log is stalled after the failure of another. One that has just
/// restarted does not vote while that other is away, and the ingest may not know of the restart.
bool may_delay_failover(const ClusterState& state, const NodeStatus& status) {
  const bool has_restarted = status.disconnect_time != Instant() &&
                             state.now() - status.disconnect_time < 3 * state.get_policy().repair_delay;
  return has_restarted || has_slow_disk(state, status) ||
         status.load.disk.sync_delay >= max_failover_sync_delay;
}

/// True while the mergers start one after another, after an outage that left no two for a successor. The rest
/// of a log's disks are then about to return, and with them its last units.
bool are_mergers_returning(const ClusterState& state) {
  constexpr Duration max_return_interval = 1s;
  constexpr Duration max_return_duration = 5s;
  size_t established_count = 0;
  bool has_recent_return = false;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    const NodeStatus& status = state.get_status(id);
    if (node.role != Role::merger || !status.is_connected) continue;
    const Duration up_time = state.now() - status.return_time.value_or(Instant());
    if (up_time >= max_return_duration) ++established_count;
    has_recent_return |= status.return_time && up_time < max_return_interval;
  }
  return has_recent_return && established_count <= replication_factor / 2;
}

}  // namespace

bool has_slow_disk(const ClusterState& state, const NodeStatus& status) {
  return state.now() < status.slow_sync_time + 4 * load_report_interval;
}

bool is_leader_overloaded(const ClusterState& state, const ChannelEntry& channel) {
  const NodeId leader = state.get_status(channel.id).leader;
  return state.is_available(leader) && !state.is_eligible(leader) &&
         state.get_status(leader).signal.get_cpu().get_level() == LoadLevel::severe;
}

bool is_log_partitioned(const ClusterState& state, const ChannelEntry& channel) {
  if (is_quorum_partitioned(state, channel.replicas)) return true;
  if (channel.retiring.empty() ||
      state.get_status(channel.id).settled_placement_version == channel.placement_version)
    return false;
  // The last replica may not vote yet.
  std::vector<NodeId> voters = channel.retiring;
  voters.insert(voters.end(), channel.replicas.begin(), channel.replicas.end() - 1);
  return is_quorum_partitioned(state, voters);
}

std::optional<Error> check_quorum_loss(const ClusterState& state, const LostIncarnation& lost,
                                       bool is_link_state_known) {
  const auto may_be_running = [&](NodeId merger) {
    if (state.get_node_state(merger) == NodeState::lost) return false;
    const NodeStatus& status = state.get_status(merger);
    if (status.is_connected) return !status.is_suspected;
    return !is_link_state_known && state.get_node_state(merger) != NodeState::down;
  };
  const ChannelEntry* channel = state.get_view().find_channel(lost.id);
  const bool is_live = channel != nullptr && channel->state == ChannelState::live;
  if (is_live && are_mergers_returning(state))
    return make_unavailable_error("the mergers are returning from an outage");
  const bool is_report_confirmed = std::ranges::none_of(lost.unreachable_mergers, may_be_running);
  if (is_report_confirmed && !lost.is_only_stalled) return std::nullopt;

  size_t failing_count = 0;
  size_t delaying_count = 0;
  bool has_slow_member = false;
  if (!is_live) return make_unavailable_error("the channel is not live");
  if (is_log_partitioned(state, *channel)) {
    // A successor could start only after the partition, when this log has its quorum again.
    if (!has_connected_pair(state)) return make_unavailable_error("no two mergers reach each other");
    return std::nullopt;
  }
  // A retiring merger votes until the log commits its replacement.
  for (const auto* mergers : {&channel->replicas, &channel->retiring}) {
    for (const NodeId merger : *mergers) {
      has_slow_member |= may_be_running(merger) && has_slow_disk(state, state.get_status(merger));
      if (!may_be_running(merger) || state.get_status(merger).ineligibility_reason != nullptr) {
        ++failing_count;
      } else if (may_delay_failover(state, state.get_status(merger))) {
        ++delaying_count;
      }
    }
  }
  // Every commit waits for a slow disk, and channels would leave those disks only after seconds.
  const auto is_slow = [&](NodeId merger) {
    return may_be_running(merger) && has_slow_disk(state, state.get_status(merger));
  };
  if (std::ranges::count_if(channel->replicas, is_slow) >= 2 && has_fast_quorum(state)) return std::nullopt;
  // A failover spares viewers a discontinuity, so it gets its time unless it is known to be slow.
  const bool is_failover_pending =
      lost.is_only_stalled && lost.unreachable_mergers.size() == 1 &&
      state.get_node_state(lost.unreachable_mergers.front()) != NodeState::lost &&
      state.now() < state.get_status(lost.unreachable_mergers.front()).report_time + failover_time;
  if (is_failover_pending && !(has_slow_member && has_fast_quorum(state)))
    return make_unavailable_error("the channel's failover may still complete");
  if (delaying_count > 0 && !std::ranges::all_of(lost.unreachable_mergers, may_be_running))
    return std::nullopt;
  if (!is_report_confirmed)
    return make_unavailable_error("a merger that the ingest cannot reach may be running");
  if (failing_count < (channel->has_two_voters ? 1U : 2U) && !is_leader_overloaded(state, *channel))
    return make_unavailable_error("a majority of the channel's mergers is fit");
  return std::nullopt;
}

}  // namespace tracksplit
