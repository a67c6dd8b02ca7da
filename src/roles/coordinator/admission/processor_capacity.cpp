#include "roles/coordinator/admission/processor_capacity.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "roles/coordinator/admission/lanes.h"

namespace tracksplit {
namespace {

/// The mean of a pool stays below planned_utilization_limit, so that hedges and moves find capacity.
constexpr double max_pool_utilization = 0.9;
/// A failed node's tracks bring up to a failover budget, 800 ms, of undone work to the others, which have 2 s
/// to catch up.
constexpr double catch_up_share = 0.4;
/// Admission may always fill this share of the nodes that survive. A large headroom leaves each node little
/// load, so the backlog of the failed ones is small too.
constexpr double min_survivor_utilization = 0.75;
/// Each lane is one more copy of the video for its merger to send, so more lanes must admit this much more.
constexpr int64_t min_split_gain_percent = 3;

int64_t scale_amount(int64_t amount, double factor) {
  return static_cast<int64_t>(static_cast<double>(amount) * factor);
}

double to_cores(int64_t microcores) { return static_cast<double>(microcores) / 1e6; }

int64_t get_free_microcores(const PoolNode& node, double utilization) {
  return std::max<int64_t>(scale_amount(node.capacity_microcores, utilization) - node.unreserved_microcores,
                           0);
}

/// Returns the sum of the `count` largest `amounts`, but never of all: one must remain to take over the load.
int64_t sum_largest(std::vector<int64_t> amounts, int64_t count) {
  if (amounts.empty()) return 0;
  const auto end = amounts.begin() + std::min(count, std::ssize(amounts) - 1);
  std::ranges::partial_sort(amounts, end, std::greater());
  return std::accumulate(amounts.begin(), end, int64_t{0});
}

/// Returns the index, from `first_index` on, of the split that fits most often beside `usage`.
std::optional<size_t> find_best_split(const ChannelConfig& config, const std::vector<LaneCounts>& splits,
                                      size_t first_index, const ProcessorCapacity& pool,
                                      const PoolUsage& usage) {
  std::optional<size_t> best_index;
  int64_t min_count = 1;
  for (size_t index = first_index; index < splits.size(); ++index) {
    const ChannelConfig candidate = split_into_lanes(config, splits[index]);
    int64_t cost = 0;
    for (const TrackConfig& track : candidate.tracks)
      cost += track.source == Source::video ? static_cast<int64_t>(track.cost_microcores) : 0;
    // Still more lanes only cost more.
    if (usage.microcores + cost * min_count > pool.get_usable_microcores()) break;
    if (const int64_t count = pool.count_channels(candidate, usage, min_count); count > 0) {
      best_index = index;
      min_count = count + 1 + count * min_split_gain_percent / 100;
    }
  }
  return best_index;
}

}  // namespace

void PoolUsage::count_track(const TrackConfig& track, int64_t count) {
  microcores += count * static_cast<int64_t>(track.cost_microcores);
  track_count += count;
  track_counts_by_cost[track.cost_microcores] += count;
  if (track_counts_by_cost[track.cost_microcores] == 0) track_counts_by_cost.erase(track.cost_microcores);
}

template <class GetAmount>
ProcessorCapacity::Sum ProcessorCapacity::sum_nodes(GetAmount get_amount) const {
  std::vector<int64_t> amounts;
  std::map<std::string_view, int64_t> zones;
  for (const PoolNode& node : nodes_) {
    amounts.push_back(get_amount(node));
    if (policy_.spare_zone_count != 0) zones[node.zone] += amounts.back();
  }
  const int64_t total = std::accumulate(amounts.begin(), amounts.end(), int64_t{0});
  const auto zone_amounts = std::views::values(zones);
  const int64_t max_amount = amounts.empty() ? 0 : std::ranges::max(amounts);
  return {total,
          std::max({sum_largest(std::move(amounts), policy_.spare_node_count),
                    sum_largest({zone_amounts.begin(), zone_amounts.end()}, policy_.spare_zone_count),
                    scale_amount(total, policy_.fraction)}),
          max_amount};
}

ProcessorCapacity::ProcessorCapacity(std::vector<PoolNode> nodes, const HeadroomPolicy& policy)
    : nodes_(std::move(nodes)), policy_(policy) {
  const auto sum_free_microcores = [&](double utilization) {
    return sum_nodes([&](const PoolNode& node) {
      return get_free_microcores(node, std::min(utilization, policy.max_node_utilization));
    });
  };
  const Sum planned = sum_free_microcores(planned_utilization_limit);
  const Sum failover = sum_free_microcores(failover_utilization_limit);
  const int64_t max_track_count =
      sum_nodes([](const PoolNode& node) { return node.max_track_count; }).max_per_node;
  max_limits_ = {{Reservation::planned, ProcessorLimit::create(planned.max_per_node, max_track_count)},
                 {Reservation::failover, ProcessorLimit::create(failover.max_per_node, max_track_count)}};
  const Sum cores = sum_nodes([](const PoolNode& node) { return get_free_microcores(node, 1); });
  // The share refers to the machine's whole cores, of which a node may offer a little less.
  const Sum mean_limit = sum_nodes([&](PoolNode node) {
    node.capacity_microcores = static_cast<int64_t>(std::ceil(to_cores(node.capacity_microcores)) * 1e6);
    return get_free_microcores(node, std::min(max_pool_utilization, policy.max_node_utilization));
  });
  const int64_t survivor_limit = std::max(cores.total - scale_amount(cores.lost, 1 + catch_up_share),
                                          scale_amount(cores.total - cores.lost, min_survivor_utilization));
  usable_microcores_ =
      std::min({survivor_limit, planned.total, failover.total - failover.lost, mean_limit.total});
  if (std::ranges::count(nodes_, 0, &PoolNode::max_track_count) == 0) {
    const Sum tracks = sum_nodes([](const PoolNode& node) { return node.max_track_count; });
    usable_track_count_ = tracks.total - tracks.lost;
  }
}

std::optional<uint64_t> ProcessorCapacity::find_unplaceable_cost(const PoolUsage& usage,
                                                                 Reservation reservation) const {
  const bool is_failover = reservation == Reservation::failover;
  const double utilization = std::min(is_failover ? failover_utilization_limit : planned_utilization_limit,
                                      policy_.max_node_utilization);
  const auto measure_pool = [&](const PackingMeasure& measure) {
    const auto [entry, is_new] = space_cache_.try_emplace({reservation, measure});
    if (is_new) {
      const Sum sum = sum_nodes([&](const PoolNode& node) {
        return measure.measure_processor(
            ProcessorLimit::create(get_free_microcores(node, utilization), node.max_track_count));
      });
      entry->second = {sum.total - (is_failover ? sum.lost : 0), sum.max_per_node};
    }
    return entry->second;
  };
  return tracksplit::find_unplaceable_cost(usage.track_counts_by_cost, max_limits_.at(reservation),
                                           measure_pool);
}

std::optional<ProcessorCapacity::Shortage> ProcessorCapacity::find_shortage(const PoolUsage& usage) const {
  // This limit comes first, because the usable cores vary with the measured load.
  if (usable_track_count_ && usage.track_count > *usable_track_count_)
    return Shortage{
        "tracks", fmt::format("needed_tracks={} usable_tracks={}", usage.track_count, *usable_track_count_)};
  if (usage.microcores > usable_microcores_) {
    const Sum unreserved = sum_nodes([](const PoolNode& node) { return node.unreserved_microcores; });
    return Shortage{
        .detail = fmt::format("needed_cores={:.3f} usable_cores={:.3f} measured_unreserved_cores={:.3f}",
                              to_cores(usage.microcores), to_cores(usable_microcores_),
                              to_cores(unreserved.total))};
  }

  // A track needs all its cores on one node, so large tracks fit less often than the sum of cores suggests.
  for (const Reservation reservation : {Reservation::planned, Reservation::failover}) {
    if (const std::optional<uint64_t> cost = find_unplaceable_cost(usage, reservation)) {
      std::vector<PoolNode> unlimited_nodes = nodes_;
      for (PoolNode& node : unlimited_nodes) node.max_track_count = 0;
      const bool lacks_cores =
          std::ranges::count(nodes_, 0, &PoolNode::max_track_count) == std::ssize(nodes_) ||
          ProcessorCapacity(std::move(unlimited_nodes), policy_).find_unplaceable_cost(usage, reservation);
      return Shortage{.resource = lacks_cores ? "CPU" : "tracks",
                      .detail = fmt::format("no node would have capacity for a track of track_cores={:.3f}{}",
                                            to_cores(static_cast<int64_t>(*cost)),
                                            reservation == Reservation::failover ? " after a failure" : "")};
    }
  }
  return std::nullopt;
}

int64_t ProcessorCapacity::count_channels(const ChannelConfig& config, const PoolUsage& usage,
                                          int64_t min_count) const {
  const auto has_capacity = [&](int64_t channel_count) {
    PoolUsage total = usage;
    for (const TrackConfig& track : config.tracks) {
      if (track.source == Source::video) total.count_track(track, channel_count);
    }
    return !find_shortage(total);
  };
  // Far more than any directory holds, so a channel that fits this often is not split.
  constexpr int64_t max_count = 1 << 16;
  if (min_count > max_count || !has_capacity(min_count)) return 0;
  const auto counts = std::views::iota(min_count, max_count + 1);
  return min_count - 1 +
         static_cast<int64_t>(std::ranges::partition_point(counts, has_capacity) - counts.begin());
}

ChannelConfig choose_lanes(const ChannelConfig& config, const ProcessorCapacity& video_pool,
                           const PoolUsage& usage) {
  const std::vector<LaneCounts> splits = list_lane_counts(config);
  // Equal channels get equal lanes, whose failovers displace nothing. Fewer lanes than that are a last
  // resort: they would fit only by displacing the others.
  const size_t usual_index = find_best_split(config, splits, 0, video_pool, {}).value_or(0);
  if (usage.track_count == 0) return split_into_lanes(config, splits[usual_index]);
  std::optional<size_t> index = find_best_split(config, splits, usual_index, video_pool, usage);
  if (!index) index = find_best_split(config, splits, 0, video_pool, usage);
  return split_into_lanes(config, splits[index.value_or(usual_index)]);
}

}  // namespace tracksplit
