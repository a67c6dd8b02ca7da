#include "roles/coordinator/placement/move_budget.h"

namespace tracksplit {
namespace {

/// An outage has at least this many failing mergers, and this share of all.
constexpr size_t min_outage_merger_count = 3;
constexpr size_t min_outage_percent = 10;
/// Fewer replicas than this are no burden even if all are copied at once.
constexpr int64_t min_outage_replica_count = 24;
/// Nothing is copied for this long after an outage begins or ends, while leaders fail over or replicas catch
/// up.
constexpr Duration hold_time = 5s;
/// Until then, the failovers themselves may overload a merger.
constexpr Duration failover_time = 2s;
/// A whole zone is cut off more often than destroyed. Its repair adds half to the traffic of the other two,
/// leaves two replicas in one zone, and is undone after the return.
constexpr Duration zone_hold_time = 30s;
/// Repairs stay limited for this long after the end, and rebalancing waits.
constexpr Duration recovery_time = 15s;

/// A merger receives one replica in 16 s on average. A small cluster may move six a second.
constexpr double replica_cost = 4;
constexpr double leader_cost = 1;
constexpr double tokens_per_merger_second = 0.25;
constexpr double min_tokens_per_second = 24;
/// A few channels of a large cluster are always late.
constexpr float max_late_share = 0.05F;
/// Repairs do not stop for late channels, because a further failure would cost those their quorum.
constexpr double late_rate_factor = 0.25;

}  // namespace

void MoveBudget::update(float late_share, bool is_link_state_known, const ChannelList& channels) {
  const Instant now = state_.now();
  are_channels_late_ = late_share > max_late_share;
  const auto merger_count = std::ranges::count_if(state_.get_view().get_nodes(), [this](const auto& item) {
    return item.second.role == Role::merger && state_.is_available(item.first);
  });
  const double rate =
      std::max(tokens_per_merger_second * static_cast<double>(merger_count), min_tokens_per_second) *
      (are_channels_late_ ? late_rate_factor : 1);
  tokens_ = std::clamp(tokens_ + rate * to_seconds(now - std::exchange(update_time_, now)), -rate, rate / 2);

  if (!is_link_state_known) return;
  const bool was_in_outage = is_in_outage();
  if (are_many_mergers_failing(channels)) {
    if (!failure_start_time_) failure_start_time_ = now;
    if (!was_in_outage) {
      hold_end_time_ = now + hold_time;
      relief_time_ = now + failover_time;
      state_.record_event("many mergers are silent or lagging, so repairs are limited and rebalancing waits");
    }
    if (is_zone_silent())
      hold_end_time_ =
          std::max(hold_end_time_, std::min(*failure_start_time_ + zone_hold_time, now + hold_time));
    outage_end_time_ = now + recovery_time;
  } else if (const auto start_time = std::exchange(failure_start_time_, std::nullopt)) {
    // A count that crosses its threshold repeatedly must not suspend the repairs for good.
    if (now - *start_time >= 2 * hold_time) hold_end_time_ = now + hold_time;
  }
}

void MoveBudget::count_replica_move() { tokens_ -= replica_cost; }

void MoveBudget::count_leader_move() { tokens_ -= leader_cost; }

bool MoveBudget::is_zone_silent() const {
  std::map<std::string_view, size_t> silent_counts;
  std::set<std::string_view> running_zones;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role != Role::merger || node.state == NodeState::lost || node.state == NodeState::draining)
      continue;
    if (state_.get_status(id).is_connected) {
      running_zones.insert(node.zone);
    } else {
      ++silent_counts[node.zone];
    }
  }
  return std::ranges::any_of(silent_counts, [&](const auto& item) {
    return item.second >= min_outage_merger_count && !running_zones.contains(item.first);
  });
}

bool MoveBudget::are_many_mergers_failing(const ChannelList& channels) const {
  std::set<NodeId> lagging_mergers;
  for (const ChannelEntry& channel : channels) {
    const ChannelStatus& status = state_.get_status(channel.id);
    if (channel.state == ChannelState::live && status.lagging_voter != NodeId::none &&
        state_.now() - status.lagging_since >= state_.get_policy().repair_delay)
      lagging_mergers.insert(status.lagging_voter);
  }
  size_t merger_count = 0;
  size_t failing_count = 0;
  size_t suspected_count = 0;
  int64_t replica_count = 0;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    const NodeStatus& status = state_.get_status(id);
    if (node.role != Role::merger || node.state == NodeState::lost || node.state == NodeState::draining ||
        status.usage.live_count == 0)
      continue;
    ++merger_count;
    if (!status.is_connected || lagging_mergers.contains(id)) {
      ++failing_count;
    } else if (status.is_suspected) {
      ++suspected_count;
    } else {
      continue;
    }
    replica_count += status.usage.live_count;
  }
  // Mergers that fail together reach their timeouts one after another.
  if (failing_count != 0) failing_count += suspected_count;
  return replica_count >= min_outage_replica_count && failing_count >= min_outage_merger_count &&
         failing_count * 100 >= merger_count * min_outage_percent;
}

}  // namespace tracksplit
