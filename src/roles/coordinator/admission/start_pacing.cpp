#include "roles/coordinator/admission/start_pacing.h"

#include "adapters/directory/control_link.h"
#include "protocol/peer/channel_rank.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/placement/placement.h"

namespace tracksplit {
namespace {

/// Leaders choose the processors, so a pool waits only if most of its nodes do.
NodeId find_delayed_processor(const ClusterState& state, Role role) {
  std::vector<NodeId> delayed;
  size_t node_count = 0;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != role || node.state != NodeState::up) continue;
    ++node_count;
    if (count_allowed_starts(state, node) == 0) delayed.push_back(id);
  }
  return delayed.size() * 2 > node_count ? delayed.front() : NodeId::none;
}

/// A merger whose disk is briefly delayed takes no replica, but it is too early to refuse a channel because
/// of it.
NodeId find_briefly_delayed_disk(const ClusterState& state) {
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    const LoadHistory& history = state.get_status(id).history;
    if (history.has_disk_delay() && !history.has_sustained_disk_delay()) return id;
  }
  return NodeId::none;
}

}  // namespace

int64_t count_allowed_starts(const ClusterState& state, const NodeEntry& node) {
  const NodeStatus& status = state.get_status(node.id);
  return std::max<int64_t>(
      status.history.count_allowed_starts(state.count_channels(node)) - status.usage.starting_count, 0);
}

NodeId find_unmeasured_node(const ClusterState& state, const ChannelConfig& config, NodeId ingest) {
  if (check_ingest_capacity(state, ingest)) return NodeId::none;
  const auto must_wait = [&](NodeId id) {
    const NodeEntry* node = state.get_view().find_node(id);
    return node != nullptr && state.get_status(id).is_connected && count_allowed_starts(state, *node) == 0;
  };
  if (must_wait(ingest)) return ingest;
  const auto placement = choose_replicas(state, compute_replica_demand(config), ingest);
  const auto* replicas = std::get_if<std::vector<NodeId>>(&placement);
  if (check_processor_capacity(state, config)) return NodeId::none;
  if (replicas == nullptr) return find_briefly_delayed_disk(state);
  if (const auto merger = std::ranges::find_if(*replicas, must_wait); merger != replicas->end())
    return *merger;
  const NodeId processor = find_delayed_processor(state, Role::video_processor);
  return processor != NodeId::none ? processor : find_delayed_processor(state, Role::audio_processor);
}

void count_start(ClusterState& state, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (state.get_view().find_node(node) != nullptr) state.get_status(node).history.count_start();
  }
}

void count_processor_start(ClusterState& state) {
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (is_processor(node.role)) state.get_status(id).history.count_start();
  }
}

const NodeEntry* find_spare_ingest(const ClusterState& state) {
  const NodeEntry* best = nullptr;
  int64_t best_count = 0;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::ingest || !state.is_available(id) ||
        state.get_status(id).history.has_recent_shortage())
      continue;
    if (const int64_t count = count_allowed_starts(state, node); count > best_count) {
      best = &node;
      best_count = count;
    }
  }
  return best;
}

std::vector<MovePublisher> plan_publisher_moves(ClusterState& state, NodeId ingest) {
  if (!state.is_available(ingest)) return {};
  const NodeStatus& status = state.get_status(ingest);
  if (!status.history.get_overload().has_lasted(2 * load_report_interval)) return {};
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
    if (target == nullptr || target->id == ingest) break;
    count_start(state, {target->id});
    moves.push_back({channel->id, target->client_address});
  }
  return moves;
}

}  // namespace tracksplit
