#pragma once

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Chooses the mergers of a new channel, the leader first, or returns the refusal. Among equally busy
/// mergers, the leader is in the zone of `ingest`.
std::variant<std::vector<NodeId>, Error> choose_replicas(const ClusterState& state,
                                                         const ReplicaDemand& demand, NodeId ingest);

/// The mergers among which a takeover chooses.
struct TakeoverSites {
  std::vector<NodeId> responsive;
  /// Those of them that hold the log, in the order of preference.
  std::vector<NodeId> survivors;
  /// The publisher's ingest or none, and the mergers that it cannot reach.
  NodeId ingest = NodeId::none;
  std::vector<NodeId> unreachable;
  /// Higher for the mergers that are more likely the unknown cause of a failed takeover.
  std::map<NodeId, int> failure_scores;
  /// Another leader might not get a survivor's log in time, so the survivors stay whatever their load.
  bool is_congested = false;
};

/// Chooses the voters of a new generation of `channel`, the recovery leader first. It keeps the survivors
/// that are fit, and exceeds reservations if it must. The result has two voters if no third can be reached,
/// and is empty if no two can.
std::vector<NodeId> choose_takeover_voters(const ClusterState& state, const ChannelEntry& channel,
                                           const TakeoverSites& sites);

/// Whether `merger` can take an additional replica of `channel` within its limits.
bool has_replica_capacity(const ClusterState& state, const ChannelEntry& channel, NodeId merger);

/// Like choose_replicas, but only from `mergers`.
std::variant<std::vector<NodeId>, Error> choose_replicas_among(const ClusterState& state,
                                                               const std::vector<NodeId>& mergers,
                                                               const ReplicaDemand& demand, NodeId ingest);
/// One of the few mergers that lead the channels of `ingest`, if its zone has several ingests.
bool is_next_to_ingest(const ClusterState& state, const NodeEntry& merger, const NodeEntry& ingest);
/// `merger` can start a channel at once, and nothing but its load ranks it below another.
bool is_untroubled(const ClusterState& state, const NodeEntry& merger);

/// For each merger, the replicas that it has been given and that do not vote yet.
using IncomingCounts = std::map<NodeId, int64_t>;

/// Chooses the merger that takes over the replica of `channel` on `leaving`. Returns none if there is no
/// spare, or if `leaving` still runs and the right merger is busy receiving other replicas.
NodeId choose_replacement(const ClusterState& state, const ChannelEntry& channel, NodeId leaving,
                          const IncomingCounts& incoming_counts);

/// Whether one of `members`, apart from `excluded`, is on the machine of `merger`.
bool shares_machine(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                    const NodeEntry& merger);

/// The same, unless the cluster has too few machines to avoid that.
bool is_machine_taken(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                      const NodeEntry& merger);

size_t count_avoided_members(const ClusterState& state, const std::vector<NodeId>& members);

/// Returns how many of `members`, apart from `excluded`, are in `zone`.
size_t count_members_in_zone(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                             const std::string& zone);

}  // namespace tracksplit
