#include "adapters/directory/relocation_schedule.h"

namespace tracksplit {
namespace {

constexpr Duration tick_interval = 1s;
/// A node or zone that has just returned may fail again.
constexpr int min_tick_count = 15s / tick_interval;
constexpr int max_channel_count_per_tick = 2;

}  // namespace

RelocationSchedule::RelocationSchedule(Runtime& runtime, const Directory& directory, LinkPool& links,
                                       Handlers handlers)
    : directory_(directory),
      links_(links),
      handlers_(std::move(handlers)),
      timer_(runtime, tick_interval, [this] { handle_tick(); }) {}

void RelocationSchedule::handle_tick() {
  const bool is_calm = directory_.is_coordinator_responsive() &&
                       links_.get_network_delay() < links_.get_timing().get_min_jitter() / 2;
  int remaining_count = is_calm ? max_channel_count_per_tick : 0;
  std::map<ChannelId, int> previous_counts = std::exchange(tick_counts_, {});
  for (const auto& [id, channel] : directory_.get_channels()) {
    const NodeEntry* target = find_target(channel);
    if (target == nullptr) continue;
    if (previous_counts[id] >= min_tick_count && remaining_count > 0) {
      --remaining_count;
      handlers_.on_due(id, *target);
    } else {
      tick_counts_[id] = previous_counts[id] + 1;
    }
  }
}

const NodeEntry* RelocationSchedule::find_target(const ChannelEntry& channel) const {
  if (channel.state != ChannelState::live || channel.entry_edges.empty() || channel.replicas.empty())
    return nullptr;
  const NodeEntry* leader = directory_.find_node(channel.replicas.front());
  const NodeEntry* entry_edge = directory_.find_node(channel.entry_edges.front());
  const bool is_at_home = leader != nullptr && entry_edge != nullptr && leader->state == NodeState::up &&
                          leader->zone == entry_edge->zone;
  return is_at_home ? handlers_.find_target(channel, *leader) : nullptr;
}

}  // namespace tracksplit
