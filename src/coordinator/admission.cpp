#include "coordinator/admission.h"

#include <fmt/format.h>

#include <numeric>

#include "coordinator/start_pacing.h"
#include "protocol/lease_messages.h"

namespace tracksplit {
namespace {

constexpr Duration capacity_retry_delay = 5s;
constexpr Duration unavailable_retry_delay = 200ms;

using NodeList = std::vector<const NodeEntry*>;

NodeList list_processors(const ClusterState& state, Source pool, NodeState node_state) {
  const Role role = pool == Source::video ? Role::video_processor : Role::audio_processor;
  NodeList nodes;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role == role && node.state == node_state) nodes.push_back(&node);
  }
  return nodes;
}

/// Sums `get_amount` over `nodes`, less the largest node or `headroom_fraction` of the sum, whichever is
/// more. A single node cannot fail over, so it is not subtracted.
template <class GetAmount>
int64_t sum_without_headroom(const NodeList& nodes, double headroom_fraction, GetAmount get_amount) {
  int64_t total = 0;
  int64_t largest = 0;
  for (const NodeEntry* node : nodes) {
    const int64_t amount = get_amount(*node);
    total += amount;
    largest = std::max(largest, amount);
  }
  const auto fraction = static_cast<int64_t>(static_cast<double>(total) * headroom_fraction);
  return total - std::max(nodes.size() > 1 ? largest : 0, fraction);
}

int64_t get_usable_microcores(const NodeEntry& node, double utilization_limit) {
  return static_cast<int64_t>(static_cast<double>(node.capacity_microcores) * utilization_limit);
}

PoolCapacity compute_capacity(const NodeList& nodes, double headroom_fraction) {
  PoolCapacity capacity{.node_count = nodes.size()};
  capacity.microcores = sum_without_headroom(nodes, headroom_fraction, [](const NodeEntry& node) {
    return get_usable_microcores(node, planned_utilization_limit);
  });
  if (std::ranges::none_of(nodes, [](const NodeEntry* node) { return node->max_item_count == 0; })) {
    capacity.track_count = sum_without_headroom(nodes, headroom_fraction,
                                                [](const NodeEntry& node) { return node.max_item_count; });
  }
  return capacity;
}

/// A track cannot be split across nodes, so large tracks fit less often than the sum of cores suggests.
/// Returns how many tracks of `cost` fit both now and after the loss of the headroom.
int64_t count_track_slots(const NodeList& nodes, double headroom_fraction, int64_t cost) {
  const auto count_slots = [cost](const NodeEntry& node, double utilization_limit) {
    const int64_t slot_count = get_usable_microcores(node, utilization_limit) / cost;
    return node.max_item_count == 0 ? slot_count : std::min<int64_t>(slot_count, node.max_item_count);
  };
  int64_t planned_count = 0;
  for (const NodeEntry* node : nodes) planned_count += count_slots(*node, planned_utilization_limit);
  return std::min(planned_count, sum_without_headroom(nodes, headroom_fraction, [&](const NodeEntry& node) {
                    return count_slots(node, failover_utilization_limit);
                  }));
}

double to_cores(int64_t microcores) { return static_cast<double>(microcores) / 1e6; }

std::optional<Error> check_pool(const ClusterState& state, const ChannelConfig& config, Source pool,
                                const PoolUsage& usage) {
  const auto refuse = [pool](std::string_view resource, const std::string& detail) {
    return make_capacity_refusal(fmt::format("{} processor {}", get_pool_name(pool), resource), detail);
  };
  const NodeList nodes = list_processors(state, pool, NodeState::up);
  if (nodes.empty()) {
    if (list_processors(state, pool, NodeState::down).empty()) return refuse("pool", "node_count=0");
    return make_unavailable_error(fmt::format("every {} processor is down", get_pool_name(pool)));
  }
  std::vector<int64_t> costs;
  for (const TrackConfig& track : config.tracks) {
    if (track.source == pool) costs.push_back(static_cast<int64_t>(track.cost_microcores));
  }
  const double headroom_fraction = state.get_policy().headroom_fraction;
  const PoolCapacity capacity = compute_capacity(nodes, headroom_fraction);

  const int64_t total_cost = std::accumulate(costs.begin(), costs.end(), int64_t{0});
  if (usage.microcores + total_cost > capacity.microcores) {
    return refuse(
        "CPU", fmt::format("requested_cores={:.3f} reserved_cores={:.3f} usable_cores={:.3f}",
                           to_cores(total_cost), to_cores(usage.microcores), to_cores(capacity.microcores)));
  }
  if (capacity.track_count && usage.track_count + std::ssize(costs) > *capacity.track_count) {
    return refuse("tracks", fmt::format("requested_tracks={} reserved_tracks={} usable_tracks={}",
                                        costs.size(), usage.track_count, *capacity.track_count));
  }
  if (const int64_t largest_cost = std::ranges::max(costs); largest_cost > 0) {
    int64_t large_count = std::ranges::count(costs, largest_cost);
    const auto& counts = usage.track_counts_by_cost;
    for (auto entry = counts.lower_bound(largest_cost); entry != counts.end(); ++entry)
      large_count += entry->second;
    if (const int64_t slot_count = count_track_slots(nodes, headroom_fraction, largest_cost);
        large_count > slot_count) {
      return refuse("CPU", fmt::format("the nodes fit {} tracks of track_cores={:.3f}, and {} are needed",
                                       slot_count, to_cores(largest_cost), large_count));
    }
  }
  const size_t pressure_count =
      std::ranges::count_if(nodes, [&](const NodeEntry* node) { return state.is_overloaded(node->id); });
  if (pressure_count * 2 > nodes.size()) {
    return refuse(
        "CPU", fmt::format("{} of {} nodes measure sustained high pressure", pressure_count, nodes.size()));
  }
  return std::nullopt;
}

}  // namespace

PoolCapacity compute_pool_capacity(const ClusterState& state, Source pool) {
  return compute_capacity(list_processors(state, pool, NodeState::up), state.get_policy().headroom_fraction);
}

std::optional<Error> check_processor_capacity(const ClusterState& state, const ChannelConfig& config,
                                              const std::vector<TrackConfig>& released) {
  for (const Source pool : all_sources) {
    const auto is_in_pool = [pool](const TrackConfig& track) { return track.source == pool; };
    const bool is_reserved = std::ranges::all_of(config.tracks, [&](const TrackConfig& track) {
      return !is_in_pool(track) || std::ranges::count(released, track) != 0;
    });
    if (is_reserved) continue;
    PoolUsage usage = state.get_pool_usage(pool);
    for (const TrackConfig& track : released) {
      if (is_in_pool(track)) usage.count_track(track, -1);
    }
    if (auto refusal = check_pool(state, config, pool, usage)) return refusal;
  }
  return std::nullopt;
}

std::optional<Error> check_ingest_capacity(const ClusterState& state, NodeId ingest) {
  const NodeEntry* node = state.get_view().find_node(ingest);
  if (node == nullptr || !state.is_overloaded(ingest)) return std::nullopt;
  if (const NodeEntry* spare = find_spare_ingest(state)) {
    return Error{.code = ErrorCode::unavailable,
                 .message = "this ingest is overloaded",
                 .redirect = spare->client_address};
  }
  return make_capacity_refusal("ingest CPU (measured queueing delay)",
                               fmt::format("ingest {:?} is overloaded, and no other has room", node->name));
}

const char* find_exhausted_resource(const ClusterState& state, const NodeEntry& merger,
                                    const ReplicaDemand& demand,
                                    const std::optional<ReplicaDemand>& released) {
  const NodeStatus& status = state.get_status(merger.id);
  const auto exceeds = [](int64_t amount, uint64_t limit) {
    return limit != 0 && std::cmp_greater(amount, limit);
  };
  const ReplicaDemand freed = released.value_or(ReplicaDemand{});
  if (!released && exceeds(status.usage.replica_count + 1, merger.max_item_count)) return "merger replicas";
  if (exceeds(status.usage.demand.kbps + demand.kbps - freed.kbps, merger.max_kbps))
    return "merger bandwidth";
  const int64_t disk_size = status.usage.demand.disk_bytes + demand.disk_bytes - freed.disk_bytes;
  if (exceeds(disk_size, merger.max_disk_bytes) ||
      std::cmp_greater(disk_size, status.load.disk.capacity.value_or(UINT64_MAX)))
    return "merger disk";
  return state.is_overloaded(merger.id) ? overloaded_merger_resource : status.unfit_reason;
}

Error make_capacity_refusal(std::string_view resource, std::string_view detail) {
  return {.code = ErrorCode::capacity_exhausted,
          .message = fmt::format("{} exhausted: {}", resource, detail),
          .retry_after = capacity_retry_delay};
}

Error make_unavailable_error(std::string message) {
  return {
      .code = ErrorCode::unavailable, .message = std::move(message), .retry_after = unavailable_retry_delay};
}

}  // namespace tracksplit
