#pragma once

// Quorum arithmetic. During a membership change every decision needs a majority of both voter sets.

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

#include "protocol/stored/log_records.h"

namespace tracksplit {

inline bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

inline bool is_voter(const Membership& membership, NodeId node) {
  return contains_node(membership.voters, node) || contains_node(membership.outgoing_voters, node);
}

inline std::vector<NodeId> merge_nodes(std::vector<NodeId> nodes, const std::vector<NodeId>& more_nodes) {
  for (const NodeId node : more_nodes) {
    if (!contains_node(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

inline std::vector<NodeId> list_voters(const Membership& membership) {
  return merge_nodes(membership.voters, membership.outgoing_voters);
}

inline std::vector<NodeId> list_members(const Membership& membership) {
  return merge_nodes(list_voters(membership), membership.learners);
}

template <class Predicate>
bool is_majority(std::span<const NodeId> nodes, Predicate is_counted) {
  return 2 * static_cast<size_t>(std::ranges::count_if(nodes, is_counted)) > nodes.size();
}

/// Returns the nodes of which a quorum needs a majority: `voters`, or the remaining one if one of two is
/// lost. That one belongs to every majority of the two, so quorums still intersect even if the lost node runs
/// on.
template <class IsLost>
std::span<const NodeId> list_counted_voters(std::span<const NodeId> voters, IsLost is_lost) {
  if (voters.size() != 2 || is_lost(voters[0]) == is_lost(voters[1])) return voters;
  return voters.subspan(is_lost(voters[0]) ? 1 : 0, 1);
}

struct NoLostNode {
  bool operator()(NodeId /*node*/) const { return false; }
};

template <class Predicate, class IsLost = NoLostNode>
bool is_quorum(const Membership& membership, Predicate is_counted, IsLost is_lost = {}) {
  return is_majority(list_counted_voters(membership.voters, is_lost), is_counted) &&
         (membership.outgoing_voters.empty() ||
          is_majority(list_counted_voters(membership.outgoing_voters, is_lost), is_counted));
}

/// Returns the highest index that a quorum has reached.
template <class GetIndex, class IsLost = NoLostNode>
LogIndex compute_quorum_index(const Membership& membership, GetIndex get_index, IsLost is_lost = {}) {
  const auto compute_median = [&](const std::vector<NodeId>& voters) {
    boost::container::small_vector<LogIndex, 4> indexes;
    for (const NodeId node : list_counted_voters(voters, is_lost)) indexes.push_back(get_index(node));
    std::sort(indexes.begin(), indexes.end());
    return indexes.empty() ? LogIndex{} : indexes[(indexes.size() - 1) / 2];
  };
  const LogIndex index = compute_median(membership.voters);
  if (membership.outgoing_voters.empty()) return index;
  return std::min(index, compute_median(membership.outgoing_voters));
}

}  // namespace tracksplit
