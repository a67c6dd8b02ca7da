#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

ProcessorCapacity compute_pool_capacity(const ClusterState& state, Source pool);

std::vector<const NodeEntry*> list_processors(const ClusterState& state, Source pool, NodeState node_state);

/// What admission needs of a pool's nodes.
struct PoolSummary {
  ProcessorCapacity capacity{{}, {}};
  /// Refuses any track, because no node runs.
  std::optional<Error> absence;
  /// Refuses the tracks that fit, because most nodes measure an overload.
  std::optional<Error> overload;
};

PerSource<PoolSummary> summarize_pools(const ClusterState& state);

/// Returns the refusal, unless both processor pools can take all tracks of `config` instead of `released`.
std::optional<Error> check_processor_capacity(const ClusterState& state, const ChannelConfig& config,
                                              const std::vector<TrackConfig>& released = {});
std::optional<Error> check_processor_capacity(const ClusterState& state, const PerSource<PoolSummary>& pools,
                                              const ChannelConfig& config,
                                              const std::vector<TrackConfig>& released);

/// If `ingest` is overloaded, returns a redirect to one that is not, or the refusal.
std::optional<Error> check_ingest_capacity(const ClusterState& state, NodeId ingest);

/// Returns the ingest that can take the most further publishers, or null if none can take one.
const NodeEntry* find_spare_ingest(const ClusterState& state);

const char* name_overloaded_resource(const NodeStatus& merger);

/// Returns the name of the resource that `merger` lacks for a replica of `demand`, or null. The replica is an
/// additional one unless it replaces `released`.
const char* find_exhausted_resource(const ClusterState& state, const NodeEntry& merger,
                                    const ReplicaDemand& demand,
                                    const std::optional<ReplicaDemand>& released = std::nullopt);

/// `resource` names what is exhausted, and `detail` gives the figures.
Error make_capacity_refusal(std::string_view resource, std::string_view detail);
/// For a condition that is expected to pass within seconds.
Error make_unavailable_error(std::string message);

inline const char* get_pool_name(Source pool) { return pool == Source::video ? "video" : "audio"; }

}  // namespace tracksplit
