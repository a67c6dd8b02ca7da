#include "roles/coordinator/admission/network_capacity.h"

#include <fmt/format.h>

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

/// Fewer may have a cause of their own, such as a repair, and the others can take new channels.
constexpr size_t min_busy_merger_count = 3;
/// After the loss of the spare zones, the rest is for backlogs and for the imbalance of leaderships.
constexpr int64_t max_percent_without_spare_zones = 90;
/// A start waits about this long before it is told to retry.
constexpr Duration exhaustion_time = 1500ms;
constexpr Duration pacing_time = 5s;
/// The share by which the channels may grow in a second while starts are paced. It is at least one channel.
constexpr double paced_growth_rate = 0.02;
/// A network is busy only when its link is full. Most mergers measure this delay a little earlier.
constexpr Duration max_common_delay = 1ms;
/// Applies while starts are paced, so that the noise of the measurement does not admit further channels.
constexpr Duration max_paced_common_delay = max_common_delay / 2;
constexpr Duration smoothing_time = 500ms;

/// Returns the part of the network delay that event loops do not explain. A probe waits twice at each end.
Duration compute_link_delay(const NodeStatus& merger) {
  if (merger.signal.get_cpu().get_level() != LoadLevel::low) return 0us;
  // The upper limit keeps a single report from outweighing the others in the smoothed value.
  return std::clamp(merger.load.network_delay - 4 * merger.load.queueing_delay, 0us, 3 * max_common_delay);
}

/// Returns the delay that half of the mergers reach, and at least min_busy_merger_count, with one of those.
std::pair<Duration, NodeId> find_common_delay(std::vector<std::pair<Duration, NodeId>> delays) {
  if (delays.size() < min_busy_merger_count) return {0us, NodeId::none};
  const auto median = delays.begin() + std::max<ptrdiff_t>(min_busy_merger_count, std::ssize(delays) / 2) - 1;
  std::ranges::nth_element(delays, median, std::greater());
  return *median;
}

}  // namespace

void NetworkCapacity::update(const ClusterState& state) {
  size_t merger_count = 0;
  int64_t replica_count = 0;
  std::vector<NodeId> busy_mergers;
  std::vector<std::pair<Duration, NodeId>> link_delays;
  std::set<std::string_view> zones;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::merger || node.state == NodeState::lost) continue;
    zones.insert(node.zone);
    if (!state.is_available(id)) continue;
    ++merger_count;
    replica_count += state.get_status(id).usage.live_count;
    if (state.has_busy_network(id)) busy_mergers.push_back(id);
    link_delays.emplace_back(compute_link_delay(state.get_status(id)), id);
  }
  const bool is_busy = busy_mergers.size() >= min_busy_merger_count && 4 * busy_mergers.size() > merger_count;
  const Duration elapsed = state.now() - std::exchange(update_time_, state.now());
  if (is_busy) busy_end_time_ = state.now() + pacing_time;
  const auto [delay, queueing_merger] = find_common_delay(std::move(link_delays));
  common_delay_ +=
      (delay - common_delay_) * std::min(elapsed, smoothing_time).count() / smoothing_time.count();
  const bool is_paced = awaited_merger_ != NodeId::none;
  const bool is_full =
      is_busy || (delay > 0us && common_delay_ >= (is_paced ? max_paced_common_delay : max_common_delay));
  if (is_full) {
    awaited_merger_ = is_busy ? busy_mergers.front() : queueing_merger;
    pacing_end_time_ = state.now() + pacing_time;
    start_tokens_ = 0;
  } else if (state.now() < pacing_end_time_) {
    const double rate =
        std::max(paced_growth_rate * static_cast<double>(replica_count) / replication_factor, 1.0);
    start_tokens_ = std::min(start_tokens_ + rate * to_seconds(elapsed), std::max(rate / 2, 1.0));
  } else {
    awaited_merger_ = NodeId::none;
  }
  busy_time_ = std::clamp(busy_time_ + (is_full ? elapsed : -elapsed), 0us, exhaustion_time);
  const bool is_exhausted = is_exhausted_ ? busy_time_ > 0us : busy_time_ == exhaustion_time;
  if (!std::exchange(is_exhausted_, is_exhausted) && is_exhausted) {
    state.record_event(
        is_busy ? fmt::format("new channels are refused, because the network of {} of {} mergers is busy",
                              busy_mergers.size(), merger_count)
                : fmt::format("new channels are refused, because messages queue for {:.1f} ms in the network "
                              "of half of the mergers",
                              1e3 * to_seconds(common_delay_)));
  }

  const auto zone_count = std::ssize(zones);
  const int64_t spare_count = state.get_policy().headroom.spare_zone_count;
  admitted_percent_ = admitted_share_percent;
  if (spare_count != 0 && zone_count > spare_count) {
    admitted_percent_ = std::min(admitted_percent_,
                                 max_percent_without_spare_zones * (zone_count - spare_count) / zone_count);
  }
}

}  // namespace tracksplit
