#include "ingest/ingest_context.h"

#include <algorithm>

namespace tracksplit {

std::string IngestContext::choose_other_ingest() {
  std::vector<const NodeEntry*> candidates;
  for (const auto& [id, node] : directory.get_nodes()) {
    if (node.role == Role::ingest && node.state == NodeState::up && id != directory.get_self_id()) {
      candidates.push_back(&node);
    }
  }
  return candidates.empty() ? "" : candidates[runtime.generate_random() % candidates.size()]->client_address;
}

OutageView IngestContext::describe_outage(ChannelId channel) const {
  OutageView view{.leaderless_time = leaders.get_leaderless_time(channel),
                  .is_coordinator_reachable = directory.is_coordinator_reachable(),
                  .reachable_replica_count = leaders.count_two_way_members(channel)};
  const Link* leader_link = leaders.find_leader_link(channel);
  view.has_elected_leader = leader_link != nullptr && leader_link->is_up();
  view.running_merger_count = std::ranges::count_if(directory.get_nodes(), [](const auto& item) {
    return item.second.role == Role::merger && item.second.state == NodeState::up;
  });
  for (const NodeId id : leaders.get_unreachable_members(channel)) {
    const NodeEntry* node = directory.find_node(id);
    if (node == nullptr || node->state == NodeState::down || node->state == NodeState::lost) continue;
    ++view.disputed_replica_count;
    view.is_leader_disputed |= id == leaders.get_announced_leader(channel);
  }
  return view;
}

}  // namespace tracksplit
