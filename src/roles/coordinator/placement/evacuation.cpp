#include "roles/coordinator/placement/evacuation.h"

#include <fmt/format.h>

#include "protocol/peer/channel_rank.h"
#include "roles/coordinator/admission/admission.h"

namespace tracksplit {
namespace {

/// Long enough for a move to show in the load reports.
constexpr Duration decrease_interval = 4 * load_report_interval;

/// Whether the disk of `other` has measured about the limit that `source` has reached, and is reserved too.
bool has_same_disk_limit(const NodeStatus& source, const NodeStatus& other) {
  const uint64_t kbps = other.signal.get_disk_throughput().bandwidth_kbps;
  return source.load.disk.lacks_bandwidth && kbps != 0 &&
         kbps < 2 * source.signal.get_disk_throughput().bandwidth_kbps &&
         std::cmp_greater(2 * other.usage.demand.kbps, kbps);
}

/// Whether other mergers can take work from `source`. A move costs both sides time.
bool has_receivers(const ClusterState& state, const NodeStatus& source) {
  // Any other disk is better than one that is slow at every load.
  if (!lacks_throughput(source.load) && source.signal.get_disk().get_level() >= LoadLevel::overloaded)
    return true;
  const bool has_stalled_disk = !source.load.is_starved && source.load.disk.sync_delay >= stalled_sync_delay;
  size_t receiver_count = 0;
  size_t equally_loaded_count = 0;
  bool has_equal_leader = false;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    const NodeStatus& status = state.get_status(id);
    // The copies raise the level of their receivers, which must not keep channels on a stalled disk.
    const bool has_capacity = has_stalled_disk ? status.load.disk.sync_delay < max_queueing_delay
                                               : !status.signal.was_recently_high();
    if (node.role != Role::merger || !state.is_eligible(id) || !has_capacity ||
        has_same_disk_limit(source, status))
      continue;
    ++receiver_count;
    if (status.usage.demand.weight < source.usage.demand.weight / 4 * 3) continue;
    ++equally_loaded_count;
    has_equal_leader |= status.usage.leader_weight >= source.usage.leader_weight;
  }
  // A merger with much less work may have the same limit, and a copy would overload it. With a full set of
  // receivers, takeovers can move whole channels, and copy only their heads.
  if (receiver_count >= (lacks_throughput(source.load) ? replication_factor : 1)) return true;
  // A single receiver can take leaderships, which saves CPU time but no write. It may only be the last merger
  // to report the same overload, or be idle because it leads less.
  return equally_loaded_count >= 2 ||
         (has_equal_leader && source.signal.get_cpu().is_overloaded() && !source.load.disk.lacks_bandwidth);
}

const char* find_ineligibility_reason(ClusterState& state, NodeId merger) {
  NodeStatus& status = state.get_status(merger);
  // A small loss of space shortens nothing, because reservations include a margin.
  const int64_t needed_size = status.usage.demand.disk_bytes - status.usage.demand.disk_bytes / 8;
  if (status.load.disk.is_full ||
      std::cmp_greater(needed_size, status.load.disk.capacity.value_or(UINT64_MAX)))
    return "merger disk";
  const bool is_severe = status.signal.is_severely_overloaded();
  if (!(is_severe || state.is_overloaded(merger)) || !has_receivers(state, status)) return nullptr;
  // Leading a channel costs about three times as much as following it.
  const int64_t weight = status.usage.demand.weight + 2 * status.usage.leader_weight;
  // A quarter of the work leaves at a time. If all left, the merger would look idle and get it back.
  if (state.now() >= status.weight_limit_end_time) {
    if (status.signal.get_level() < LoadLevel::overloaded) return nullptr;
    status.weight_limit = weight / 4 * 3;
    status.weight_limit_end_time = state.now() + decrease_interval;
  }
  return is_severe || weight > status.weight_limit ? name_overloaded_resource(status) : nullptr;
}

}  // namespace

void update_eligibility(ClusterState& state, const NodeEntry& merger) {
  const char* reason = find_ineligibility_reason(state, merger.id);
  NodeStatus& status = state.get_status(merger.id);
  status.was_evacuated =
      (status.was_evacuated && status.signal.was_recently_high()) ||
      (reason != nullptr && lacks_throughput(status.load) && status.signal.is_severely_overloaded());
  if (std::exchange(status.ineligibility_reason, reason) == nullptr && reason != nullptr) {
    state.record_event(
        fmt::format("channels leave merger {:?} if others have capacity: {} exhausted", merger.name, reason));
  }
}

std::vector<MovePublisher> plan_publisher_moves(ClusterState& state, NodeId ingest) {
  if (!state.is_available(ingest)) return {};
  const NodeStatus& status = state.get_status(ingest);
  if (status.signal.get_cpu().get_confirmed_level() < LoadLevel::overloaded) return {};
  std::vector<const ChannelEntry*> channels;
  for (const ChannelProgress& delayed : status.load.delayed_channels) {
    if (const ChannelEntry* channel = state.get_view().find_channel(delayed.channel))
      channels.push_back(channel);
  }
  std::ranges::sort(channels, std::greater(), [](const auto* channel) { return get_channel_rank(*channel); });
  // The next report shows whether the others can stay.
  channels.resize((channels.size() + 1) / 2);
  std::vector<MovePublisher> moves;
  for (const ChannelEntry* channel : channels) {
    const NodeEntry* target = find_spare_ingest(state);
    if (target == nullptr) break;
    state.count_start(target->id);
    moves.push_back({channel->id, target->client_address});
  }
  return moves;
}

}  // namespace tracksplit
