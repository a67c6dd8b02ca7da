#include "roles/coordinator/admission/admission.h"

#include <fmt/format.h>

#include <numeric>

#include "base/core/timing.h"

namespace tracksplit {
namespace {

constexpr Duration capacity_retry_delay = 5s;
constexpr Duration unavailable_retry_delay = control_timing.heartbeat_interval;

using NodeList = std::vector<const NodeEntry*>;

Error refuse_tracks(Source pool, std::string_view resource, const std::string& detail) {
  return make_capacity_refusal(fmt::format("{} processor {}", get_pool_name(pool), resource), detail);
}

std::optional<Error> check_pool_load(const ClusterState& state, Source pool, const NodeList& nodes) {
  const auto refuse = std::bind_front(refuse_tracks, pool);
  const size_t pressure_count =
      std::ranges::count_if(nodes, [&](const NodeEntry* node) { return state.is_overloaded(node->id); });
  if (pressure_count * 2 > nodes.size()) {
    return refuse(
        "CPU", fmt::format("{} of {} nodes measure sustained high pressure", pressure_count, nodes.size()));
  }
  const size_t congested_count = std::ranges::count_if(nodes, [&](const NodeEntry* node) {
    return state.get_status(node->id).signal.get_network().is_overloaded();
  });
  if (congested_count * 2 > nodes.size())
    return refuse("network",
                  fmt::format("{} of {} nodes measure sustained queueing", congested_count, nodes.size()));
  return std::nullopt;
}

PoolSummary summarize_pool(const ClusterState& state, Source pool) {
  const NodeList nodes = list_processors(state, pool, NodeState::up);
  PoolSummary summary{compute_pool_capacity(state, pool), std::nullopt, check_pool_load(state, pool, nodes)};
  if (nodes.empty()) {
    summary.absence =
        list_processors(state, pool, NodeState::down).empty()
            ? refuse_tracks(pool, "pool", "node_count=0")
            : make_unavailable_error(fmt::format("every {} processor is down", get_pool_name(pool)));
  }
  return summary;
}

std::optional<Error> check_pool(const PoolSummary& summary, Source pool, const PoolUsage& usage) {
  if (summary.absence) return summary.absence;
  if (const auto shortage = summary.capacity.find_shortage(usage))
    return refuse_tracks(pool, shortage->resource, shortage->detail);
  return summary.overload;
}

/// The first channel is exempt, so that a small machine can still run one.
std::optional<Error> check_shared_cores(const ClusterState& state, int64_t added_microcores) {
  const std::optional<double> limit = state.get_policy().max_stage_cores;
  const int64_t reserved_microcores =
      state.get_pool_usage(Source::video).microcores + state.get_pool_usage(Source::audio).microcores;
  const double needed_cores = static_cast<double>(reserved_microcores + added_microcores) / 1e6;
  if (!limit || reserved_microcores == 0 || added_microcores <= 0 || needed_cores <= *limit)
    return std::nullopt;
  return make_capacity_refusal(
      "shared processor CPU",
      fmt::format("needed_cores={:.3f} max_stage_cores={:.3f}", needed_cores, *limit));
}

/// The publishers of the spare nodes, or of the spare zones, must find connections at the other ingests.
std::optional<Error> check_ingest_reserve(const ClusterState& state) {
  int64_t publisher_count = 0;
  std::vector<int64_t> node_limits;
  std::vector<int64_t> zone_limits;
  for (const auto& [zone, ingests] : state.get_layout().get_rings(Role::ingest)) {
    zone_limits.push_back(0);
    for (const NodeId id : ingests) {
      const NodeStatus& status = state.get_status(id);
      node_limits.push_back(state.get_view().find_node(id)->max_item_count);
      if (node_limits.back() == 0) return std::nullopt;
      zone_limits.back() += node_limits.back();
      publisher_count += status.load.item_count;
    }
  }
  if (node_limits.empty()) return std::nullopt;
  const auto sum_remaining = [](std::vector<int64_t>& limits, size_t spare_count) {
    std::ranges::sort(limits);
    limits.resize(limits.size() - std::min(spare_count, limits.size() - 1));
    return std::reduce(limits.begin(), limits.end());
  };
  const HeadroomPolicy& headroom = state.get_policy().headroom;
  const int64_t max_count = std::min(sum_remaining(node_limits, headroom.spare_node_count),
                                     sum_remaining(zone_limits, headroom.spare_zone_count));
  if (publisher_count < max_count) return std::nullopt;
  return make_capacity_refusal(
      "ingest connections",
      fmt::format("publisher_count={} has reached the {} that would remain after a failure", publisher_count,
                  max_count));
}

}  // namespace

NodeList list_processors(const ClusterState& state, Source pool, NodeState node_state) {
  const Role role = pool == Source::video ? Role::video_processor : Role::audio_processor;
  NodeList nodes;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role == role && node.state == node_state) nodes.push_back(&node);
  }
  return nodes;
}

ProcessorCapacity compute_pool_capacity(const ClusterState& state, Source pool) {
  std::vector<PoolNode> nodes;
  for (const NodeEntry* node : list_processors(state, pool, NodeState::up)) {
    nodes.push_back({static_cast<int64_t>(node->capacity_microcores),
                     static_cast<int64_t>(state.get_status(node->id).load.unreserved_microcores),
                     node->max_item_count, node->zone});
  }
  return {std::move(nodes), state.get_policy().headroom};
}

PerSource<PoolSummary> summarize_pools(const ClusterState& state) {
  return {summarize_pool(state, Source::video), summarize_pool(state, Source::audio)};
}

std::optional<Error> check_processor_capacity(const ClusterState& state, const ChannelConfig& config,
                                              const std::vector<TrackConfig>& released) {
  return check_processor_capacity(state, summarize_pools(state), config, released);
}

std::optional<Error> check_processor_capacity(const ClusterState& state, const PerSource<PoolSummary>& pools,
                                              const ChannelConfig& config,
                                              const std::vector<TrackConfig>& released) {
  int64_t added_microcores = 0;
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
    for (const TrackConfig& track : config.tracks) {
      if (is_in_pool(track)) usage.count_track(track, 1);
    }
    if (auto refusal = check_pool(pools[pool], pool, usage)) return refusal;
    added_microcores += usage.microcores - state.get_pool_usage(pool).microcores;
  }
  return check_shared_cores(state, added_microcores);
}

std::optional<Error> check_ingest_capacity(const ClusterState& state, NodeId ingest) {
  const NodeEntry* node = state.get_view().find_node(ingest);
  if (node == nullptr) return std::nullopt;
  const bool lacks_network = state.get_status(ingest).signal.get_network().is_overloaded();
  if (!lacks_network && !state.is_overloaded(ingest)) return check_ingest_reserve(state);
  if (const NodeEntry* spare = find_spare_ingest(state)) {
    return Error{.code = ErrorCode::unavailable,
                 .message = "this ingest is overloaded",
                 .redirect = spare->client_address};
  }
  return make_capacity_refusal(
      lacks_network ? "ingest network (measured queueing delay)" : "ingest CPU (measured queueing delay)",
      fmt::format("ingest {:?} is overloaded, and no other has capacity", node->name));
}

const NodeEntry* find_spare_ingest(const ClusterState& state) {
  const NodeEntry* best = nullptr;
  int64_t best_count = 0;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::ingest || !state.is_available(id) ||
        state.get_status(id).signal.was_recently_high())
      continue;
    if (const int64_t count = state.count_allowed_starts(node); count > best_count) {
      best = &node;
      best_count = count;
    }
  }
  return best;
}

const char* name_overloaded_resource(const NodeStatus& merger) {
  if (merger.load.disk.is_congested) return "merger disk";
  const ResourceLoad& disk = merger.signal.get_disk();
  return disk.is_overloaded() || disk.get_level() > merger.signal.get_cpu().get_level()
             ? "merger disk speed"
             : "merger CPU (measured queueing delay)";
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
  if (exceeds(status.usage.get_reserved_kbps() + demand.kbps - freed.kbps, merger.max_kbps))
    return "merger bandwidth";
  const int64_t disk_size = status.usage.demand.disk_bytes + demand.disk_bytes - freed.disk_bytes;
  if (exceeds(disk_size, merger.max_disk_bytes) ||
      std::cmp_greater(disk_size, status.load.disk.capacity.value_or(UINT64_MAX)))
    return "merger disk";
  return state.is_overloaded(merger.id) ? name_overloaded_resource(status) : status.ineligibility_reason;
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
