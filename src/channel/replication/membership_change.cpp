#include "channel/replication/membership_change.h"

#include "channel/replication/quorum.h"

namespace tracksplit {

std::optional<Membership> plan_membership_change(const Membership& current, const Placement& placement,
                                                 NodeId leader,
                                                 const std::function<bool(NodeId)>& is_caught_up) {
  Membership next = current;
  if (!current.outgoing_voters.empty()) {
    // Outgoing voters stay as learners for one more entry, so that a recovery still queries them:
    //   1. An outgoing voter that lacks this entry campaigns, and gets the vote of A.
    //   2. A restarts from a rolled-back disk, and only that candidate knows of the vote.
    for (const NodeId node : std::exchange(next.outgoing_voters, {})) {
      if (!contains_node(next.voters, node)) next.learners.push_back(node);
    }
    return next;
  }
  // This leader's directory is older than the one that an earlier leader followed.
  if (placement.version < current.placement_version || placement.replicas.empty()) return std::nullopt;

  next.placement_version = placement.version;
  next.learners = placement.replicas;
  std::erase_if(next.learners, [&](NodeId node) { return contains_node(current.voters, node); });

  const auto learner = std::ranges::find_if(next.learners, is_caught_up);
  // Of several surplus voters, one that is not keeping up goes first.
  auto surplus = next.voters.end();
  for (auto voter = next.voters.begin(); voter != next.voters.end(); ++voter) {
    if (*voter == leader || contains_node(placement.replicas, *voter)) continue;
    if (surplus == next.voters.end() || !is_caught_up(*voter)) surplus = voter;
  }
  if (learner != next.learners.end() && surplus != next.voters.end()) {
    next.outgoing_voters = current.voters;
    *surplus = *learner;
    next.learners.erase(learner);
  } else if (learner != next.learners.end() && next.voters.size() < placement.replicas.size()) {
    next.outgoing_voters = current.voters;
    next.voters.push_back(*learner);
    next.learners.erase(learner);
  }
  if (next == current) return std::nullopt;
  return next;
}

std::vector<NodeId> list_possible_holders(const Membership& membership, const Placement& placement) {
  return merge_nodes(merge_nodes(list_members(membership), placement.replicas), placement.retiring);
}

bool is_placement_reached(const Membership& membership, const Placement& placement) {
  return membership.placement_version == placement.version && membership.outgoing_voters.empty() &&
         membership.learners.empty() && std::ranges::is_permutation(membership.voters, placement.replicas);
}

}  // namespace tracksplit
