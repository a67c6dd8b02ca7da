#include "roles/coordinator/placement/placement.h"

#include <fmt/format.h>

#include <set>

#include "base/core/timing.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/merger_bandwidth.h"
#include "roles/coordinator/placement/connectivity.h"

namespace tracksplit {
namespace {

constexpr size_t min_replica_count = replication_factor - 1;

/// A merger shares its channels with about this many others: enough to spread its leaderships when it fails,
/// and few enough for replication messages to batch.
constexpr size_t preferred_peer_count = 4;
/// Locality wins over balance until a merger exceeds the lightest by this share plus this many channels.
constexpr int64_t balance_slack_percent = 15;
constexpr int64_t balance_slack_channel_count = 4;
/// The ingest's zone wins over the balance of leaders by this share, which is too small to start a move.
constexpr int64_t zone_slack_percent = 5;
/// A merger receives this many replicas before the others of its zone receive any, however low its load is.
constexpr int64_t incoming_batch_size = 4;
/// Planned moves wait while their target receives this many replicas.
constexpr int64_t max_planned_incoming_count = 8;
/// About a second of copying. Further repairs go to another zone, and rebalancing brings them back.
constexpr int64_t max_zone_incoming_count = 32;

/// One report is too little to move work away from a merger, but enough to prefer another.
bool is_likely_overloaded(const ClusterState& state, NodeId merger) {
  const NodeStatus& status = state.get_status(merger);
  return status.was_evacuated || status.signal.get_level() == LoadLevel::severe ||
         state.has_slow_disk(merger);
}

/// The cause is unknown, so the retry tries other mergers.
bool has_failed_start(const ClusterState& state, NodeId merger) {
  return state.now() < state.get_status(merger).failed_start_time + control_timing.close_timeout;
}

struct Candidate {
  const NodeEntry* node;
  const MergerUsage* usage;
  int64_t incoming_count = 0;
  /// A new channel would wait for this merger's load reports, and so would all the starts behind it.
  bool delays_start = false;
};

/// Keeps the candidates for which `get_key` is smallest.
template <class GetKey>
void keep_minimal(std::vector<Candidate>& candidates, GetKey get_key) {
  auto min_key = get_key(candidates.front());
  for (const Candidate& candidate : candidates) min_key = std::min(min_key, get_key(candidate));
  std::erase_if(candidates, [&](const Candidate& candidate) { return min_key < get_key(candidate); });
}

/// Returns the cost of the new pairs of replication peers that `candidate` would form with `members`. It is
/// negative while those mergers have fewer than preferred_peer_count peers, and positive afterwards.
int compute_peer_set_cost(const ClusterState& state, const Candidate& candidate,
                          const std::vector<NodeId>& members) {
  int cost = 0;
  for (const NodeId member : members) {
    if (candidate.usage->replica_peers.contains(member)) continue;
    const size_t peer_count =
        std::max(candidate.usage->replica_peers.size(), state.get_status(member).usage.replica_peers.size());
    cost += peer_count < preferred_peer_count ? -1 : 2;
  }
  return cost;
}

/// The zones' neighboring mergers form closed groups, with two of each zone, which share ingests and edges.
bool is_in_leader_group(const ClusterState& state, const Candidate& candidate,
                        const std::vector<NodeId>& members) {
  const NodeEntry* leader = members.empty() ? nullptr : state.get_view().find_node(members.front());
  if (leader == nullptr) return true;
  const ZoneLayout& layout = state.get_layout();
  const size_t group_count = layout.get_nodes(Role::merger, leader->zone).size() / 2;
  const auto get_group = [&](const NodeEntry& merger) {
    return static_cast<size_t>(layout.get_position(merger) * static_cast<double>(group_count));
  };
  return get_group(*leader) == get_group(*candidate.node);
}

/// The leaderships that `merger` would inherit at the failure of `leader`. In a cluster that is smaller than
/// one closed group, there is little choice, and the even use of the disks matters more.
int64_t count_successions(const ClusterState& state, NodeId leader, NodeId merger) {
  size_t merger_count = 0;
  for (const auto& [zone, ring] : state.get_layout().get_rings(Role::merger)) merger_count += ring.size();
  if (merger_count < 2 * replication_factor) return 0;
  const std::map<NodeId, int64_t>& counts = state.get_status(leader).usage.successor_counts;
  const auto found = counts.find(merger);
  return found == counts.end() ? 0 : found->second;
}

/// Chooses the candidate that joins `members`: by links, machine, overload and zone, then pacing,
/// then balance within a slack, then locality.
const Candidate& choose_member(const ClusterState& state, std::vector<Candidate>& candidates,
                               const std::vector<NodeId>& members, int64_t weight) {
  // A commit takes the faster follower, so one member may stutter.
  const bool has_avoided_member = count_avoided_members(state, members) != 0;
  keep_minimal(candidates, [&](const Candidate& candidate) {
    const NodeId id = candidate.node->id;
    const NodeStatus& status = state.get_status(id);
    return std::tuple(
        has_broken_link(state, id, members), status.is_partitioned,
        shares_machine(state, members, NodeId::none, *candidate.node), is_likely_overloaded(state, id),
        compute_excess_disk_percent(status), has_avoided_member && candidate.node->is_avoided,
        candidate.incoming_count / max_zone_incoming_count,
        count_members_in_zone(state, members, NodeId::none, candidate.node->zone), status.load.is_cut_off,
        has_failed_start(state, id), candidate.incoming_count / incoming_batch_size, candidate.delays_start);
  });
  int64_t min_weight = std::numeric_limits<int64_t>::max();
  for (const Candidate& candidate : candidates)
    min_weight = std::min(min_weight, candidate.usage->demand.weight);
  const int64_t max_weight =
      min_weight + min_weight * balance_slack_percent / 100 + weight * balance_slack_channel_count;
  keep_minimal(candidates, [&](const Candidate& candidate) {
    // The first one is the likely successor.
    const int64_t succession_count =
        members.size() == 1 ? count_successions(state, members.front(), candidate.node->id) : 0;
    return std::tuple(candidate.usage->demand.weight > max_weight,
                      !is_in_leader_group(state, candidate, members),
                      compute_peer_set_cost(state, candidate, members),
                      candidate.usage->demand.weight + succession_count * weight);
  });
  return candidates.front();
}

NodeId choose_leader(const ClusterState& state, const std::vector<Candidate>& candidates, int64_t weight,
                     NodeId ingest) {
  const NodeEntry* ingest_entry = state.get_view().find_node(ingest);
  const auto get_rank = [&](const Candidate& candidate) {
    int64_t leader_weight = candidate.usage->leader_weight;
    if (ingest_entry != nullptr && candidate.node->zone == ingest_entry->zone)
      leader_weight -= weight / 2 + leader_weight * zone_slack_percent / 100 +
                       (is_next_to_ingest(state, *candidate.node, *ingest_entry) ? 2 * weight : 0);
    const NodeId id = candidate.node->id;
    return std::tuple(is_poorly_connected(state, id), is_likely_overloaded(state, id),
                      compute_excess_disk_percent(state.get_status(id)), candidate.node->is_avoided,
                      has_failed_start(state, id), candidate.delays_start, leader_weight,
                      candidate.usage->demand.weight);
  };
  return std::ranges::min(candidates, {}, get_rank).node->id;
}

/// The first follower gets the payloads, and is the likely successor. Of two that are equally fit, it is the
/// one that has fewer such channels. Those of the same leader count twice, because it would inherit them
/// together.
void order_followers(const ClusterState& state, std::vector<NodeId>& replicas, int64_t weight) {
  const std::string& leader_zone = state.get_view().find_node(replicas.front())->zone;
  std::ranges::stable_sort(replicas.begin() + 1, replicas.end(), {}, [&](NodeId merger) {
    const NodeEntry& node = *state.get_view().find_node(merger);
    return std::tuple(node.zone == leader_zone, !is_untroubled(state, node),
                      state.get_status(merger).usage.follower_weight +
                          count_successions(state, replicas.front(), merger) * weight);
  });
}

/// A running broadcast may use a merger whose disk space is fully reserved, at the cost of a shorter
/// retention.
bool can_shorten_retention(const ClusterState& state, const NodeEntry& merger,
                           std::string_view exhausted_resource) {
  return exhausted_resource == "merger disk" && merger.max_disk_bytes == 0 &&
         !state.is_overloaded(merger.id) && !state.get_status(merger.id).signal.is_severely_overloaded();
}

/// With fewer machines than replicas, as in a local cluster, sharing one cannot be avoided.
bool has_enough_machines(const ClusterState& state) {
  std::set<std::string_view> machines;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (!node.machine.empty() && node.state != NodeState::lost) machines.insert(node.machine);
    if (machines.size() == replication_factor) return true;
  }
  return false;
}

}  // namespace

bool shares_machine(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                    const NodeEntry& merger) {
  return !merger.machine.empty() && std::ranges::any_of(members, [&](NodeId member) {
    const NodeEntry* node = state.get_view().find_node(member);
    return member != excluded && node != nullptr && node->machine == merger.machine;
  });
}

bool is_machine_taken(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                      const NodeEntry& merger) {
  return shares_machine(state, members, excluded, merger) && has_enough_machines(state);
}

size_t count_avoided_members(const ClusterState& state, const std::vector<NodeId>& members) {
  return std::ranges::count_if(members, [&](NodeId member) { return state.is_avoided(member); });
}

size_t count_members_in_zone(const ClusterState& state, const std::vector<NodeId>& members, NodeId excluded,
                             const std::string& zone) {
  return std::ranges::count_if(members, [&](NodeId member) {
    const NodeEntry* node = state.get_view().find_node(member);
    return member != excluded && node != nullptr && node->zone == zone;
  });
}

std::variant<std::vector<NodeId>, Error> choose_replicas(const ClusterState& state,
                                                         const ReplicaDemand& demand, NodeId ingest) {
  std::vector<NodeId> mergers;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role == Role::merger) mergers.push_back(id);
  }
  return choose_replicas_among(state, mergers, demand, ingest);
}

bool is_next_to_ingest(const ClusterState& state, const NodeEntry& merger, const NodeEntry& ingest) {
  const ZoneLayout& layout = state.get_layout();
  return merger.zone == ingest.zone && layout.get_nodes(Role::ingest, ingest.zone).size() > 1 &&
         layout.do_arcs_overlap(merger, ingest);
}

bool is_untroubled(const ClusterState& state, const NodeEntry& merger) {
  const NodeStatus& status = state.get_status(merger.id);
  return state.is_eligible(merger.id) && !status.is_suspected && !merger.is_avoided &&
         !is_poorly_connected(state, merger.id) && !is_likely_overloaded(state, merger.id) &&
         compute_excess_disk_percent(status) == 0 && !has_failed_start(state, merger.id) &&
         state.count_allowed_starts(merger) > 0;
}

std::variant<std::vector<NodeId>, Error> choose_replicas_among(const ClusterState& state,
                                                               const std::vector<NodeId>& mergers,
                                                               const ReplicaDemand& demand, NodeId ingest) {
  std::vector<Candidate> eligible;
  size_t available_count = 0;
  const char* exhausted_resource = nullptr;
  for (const NodeId id : mergers) {
    if (!state.is_available(id) || state.get_status(id).is_suspected) continue;
    const NodeEntry& node = *state.get_view().find_node(id);
    ++available_count;
    const char* resource = find_exhausted_resource(state, node, demand);
    if (resource == nullptr) resource = find_exhausted_share(state, node, demand);
    if (resource != nullptr) {
      exhausted_resource = resource;
    } else {
      eligible.push_back({.node = &node,
                          .usage = &state.get_status(id).usage,
                          .delays_start = state.count_allowed_starts(node) == 0});
    }
  }
  if (available_count < replication_factor) {
    return make_unavailable_error(fmt::format("a new channel needs {} mergers, and available_merger_count={}",
                                              replication_factor, available_count));
  }
  if (eligible.size() < replication_factor) {
    return make_capacity_refusal(
        exhausted_resource,
        fmt::format("{} of {} mergers can take a replica of kbps={} disk_bytes={}, and {} are needed",
                    eligible.size(), available_count, demand.kbps, demand.disk_bytes, replication_factor));
  }

  std::vector<NodeId> replicas{choose_leader(state, eligible, demand.weight, ingest)};
  while (replicas.size() < replication_factor) {
    std::erase_if(eligible, [&](const Candidate& candidate) {
      return candidate.node->id == replicas.back() ||
             is_machine_taken(state, replicas, NodeId::none, *candidate.node);
    });
    if (eligible.empty()) {
      const std::string detail =
          fmt::format("the mergers that can take a replica are on {} machines, and {} are needed",
                      replicas.size(), replication_factor);
      return exhausted_resource == nullptr ? make_unavailable_error(detail)
                                           : make_capacity_refusal(exhausted_resource, detail);
    }
    std::vector<Candidate> candidates = eligible;
    const NodeId member = choose_member(state, candidates, replicas, demand.weight).node->id;
    // A new log needs the answers of all its members. One that joins later needs only a link to the leader.
    if (replicas.size() >= min_replica_count && has_broken_link(state, member, replicas)) break;
    replicas.push_back(member);
  }
  order_followers(state, replicas, demand.weight);
  return replicas;
}

bool has_replica_capacity(const ClusterState& state, const ChannelEntry& channel, NodeId merger) {
  return find_exhausted_resource(state, *state.get_view().find_node(merger),
                                 compute_replica_demand(*channel.config)) == nullptr;
}

std::vector<NodeId> choose_takeover_voters(const ClusterState& state, const ChannelEntry& channel,
                                           const TakeoverSites& sites) {
  const ReplicaDemand demand = compute_replica_demand(*channel.config);
  const std::vector<NodeId>& survivors = sites.survivors;
  // The lowest is best. A survivor has its reservation, and the data.
  const auto get_unfitness = [&](const NodeEntry& node) {
    const NodeStatus& status = state.get_status(node.id);
    const bool is_survivor = contains_node(survivors, node.id);
    // Any other recovery leader would first copy the head from it, even if it has just restarted.
    const bool is_source = is_survivor && node.id == survivors.front();
    const bool lacks_capacity = is_survivor ? status.ineligibility_reason != nullptr
                                            : find_exhausted_resource(state, node, demand) != nullptr;
    const auto score = sites.failure_scores.find(node.id);
    return std::tuple(
        status.load.disk.is_full, contains_node(sites.unreachable, node.id),
        is_poorly_connected(state, node.id) && !(sites.is_congested && is_survivor),
        score == sites.failure_scores.end() ? 0 : score->second, sites.is_congested && !is_survivor,
        has_broken_link(state, node.id, std::span(survivors).first(survivors.empty() ? 0 : 1)),
        state.has_slow_disk(node.id), node.state != NodeState::up, is_likely_overloaded(state, node.id),
        lacks_capacity, !is_survivor, !is_source && !has_known_links(state, node.id));
  };
  std::vector<Candidate> remaining;
  remaining.reserve(sites.responsive.size());
  for (const NodeId merger : sites.responsive)
    remaining.push_back({state.get_view().find_node(merger), &state.get_status(merger).usage});

  std::vector<NodeId> voters;
  while (voters.size() < replication_factor && !remaining.empty()) {
    std::vector<Candidate> candidates = remaining;
    keep_minimal(candidates, [&](const Candidate& candidate) {
      return std::tuple(has_broken_link(state, candidate.node->id, voters),
                        shares_machine(state, voters, NodeId::none, *candidate.node),
                        get_unfitness(*candidate.node));
    });
    NodeId voter = NodeId::none;
    if (contains_node(survivors, candidates.front().node->id)) {
      keep_minimal(candidates, [&](const Candidate& candidate) {
        return std::ranges::find(survivors, candidate.node->id);
      });
      voter = candidates.front().node->id;
    } else {
      voter = voters.empty() ? choose_leader(state, candidates, demand.weight, sites.ingest)
                             : choose_member(state, candidates, voters, demand.weight).node->id;
    }
    // Each voter must hear the recovery leader.
    if (!voters.empty() && has_broken_link(state, voter, {voters.data(), 1})) break;
    if (voters.size() >= min_replica_count && !contains_node(survivors, voter) &&
        (!state.is_eligible(voter) || state.get_status(voter).load.disk.is_full))
      break;
    voters.push_back(voter);
    std::erase_if(remaining, [&](const Candidate& candidate) {
      return candidate.node->id == voter || is_machine_taken(state, voters, NodeId::none, *candidate.node);
    });
  }
  if (voters.size() < min_replica_count) voters.clear();
  return voters;
}

NodeId choose_replacement(const ClusterState& state, const ChannelEntry& channel, NodeId leaving,
                          const IncomingCounts& incoming_counts) {
  std::vector<NodeId> members = channel.replicas;
  std::erase(members, leaving);
  const NodeId leader = state.get_status(channel.id).leader;
  // A holder of an earlier generation would archive its replica in order to join, and with it the history
  // that the voters are still fetching.
  const auto is_history_source = [&](NodeId merger) {
    return !channel.generations.empty() && contains_node(channel.retiring, merger);
  };
  // Any other retiring merger still has the data, so restoring it copies nothing.
  for (const NodeId merger : channel.retiring) {
    if (!is_history_source(merger) && state.is_eligible(merger) && !state.get_status(merger).is_suspected &&
        !state.get_status(merger).was_evacuated && !state.get_status(merger).is_partitioned &&
        !has_broken_link(state, merger, members) &&
        !is_machine_taken(state, channel.replicas, leaving, *state.get_view().find_node(merger)))
      return merger;
  }
  const ReplicaDemand demand = compute_replica_demand(*channel.config);
  std::vector<Candidate> candidates;
  std::vector<Candidate> fully_reserved;
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    if (node.role != Role::merger || !state.is_available(id) || state.get_status(id).is_suspected ||
        has_broken_link(state, id, {&leader, 1}) || contains_node(channel.replicas, id) ||
        is_history_source(id) || is_machine_taken(state, channel.replicas, leaving, node))
      continue;
    const char* resource = find_exhausted_resource(state, node, demand);
    if (resource != nullptr && !can_shorten_retention(state, node, resource)) continue;
    const auto incoming = incoming_counts.find(id);
    (resource == nullptr ? candidates : fully_reserved)
        .push_back(
            {&node, &state.get_status(id).usage, incoming == incoming_counts.end() ? 0 : incoming->second});
  }
  const bool can_wait = leaving != NodeId::none && state.get_status(leaving).is_connected;
  if (candidates.empty() && !can_wait) candidates = std::move(fully_reserved);
  if (candidates.empty()) return NodeId::none;
  const Candidate& chosen = choose_member(state, candidates, members, demand.weight);
  // The copies cost the target time too, and it may be nearly as loaded as the source.
  const bool is_load_move = leaving != NodeId::none && lacks_throughput(state.get_status(leaving).load);
  const bool is_busy = chosen.incoming_count >= (is_load_move ? 1 : max_planned_incoming_count) ||
                       state.get_status(chosen.node->id).was_evacuated;
  return can_wait && is_busy ? NodeId::none : chosen.node->id;
}

}  // namespace tracksplit
