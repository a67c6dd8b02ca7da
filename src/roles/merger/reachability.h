#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Detects a partial partition: a merger that still has its quorums, so that no follower replaces it, but has
/// lost its ingests, its edges or a pool of processors.
class Reachability {
 public:
  void handle_link_up(const Link& link) {
    const Role role = link.get_peer_role();
    if (role != Role::merger && role != Role::coordinator) peers_[link.get_peer()] = {role};
  }

  void handle_link_down(const Link& link, LinkLoss loss) {
    const auto peer = peers_.find(link.get_peer());
    if (peer == peers_.end()) return;
    if (loss == LinkLoss::silent) {
      has_silent_peer_ = peer->second.is_silent = true;
    } else if (!peer->second.is_silent) {
      peers_.erase(peer);
    }
  }

  /// True if most peers of one role are silent although the directory lists them as up.
  bool check_cut_off(const Directory& directory) {
    if (!std::exchange(has_silent_peer_, false)) return false;
    std::erase_if(peers_, [&](const auto& item) {
      if (!item.second.is_silent) return false;
      const NodeEntry* node = directory.find_node(item.first);
      return node == nullptr || node->state != NodeState::up;
    });
    std::map<Role, std::pair<int, int>> counts;
    for (const auto& [id, peer] : peers_) {
      auto& [silent_count, up_count] = counts[peer.role];
      ++(peer.is_silent ? silent_count : up_count);
      has_silent_peer_ = has_silent_peer_ || peer.is_silent;
    }
    return std::ranges::any_of(counts, [](const auto& item) {
      const auto [silent_count, up_count] = item.second;
      return silent_count > up_count;
    });
  }

 private:
  struct Peer {
    Role role = Role::edge;
    bool is_silent = false;
  };

  std::map<NodeId, Peer> peers_;
  bool has_silent_peer_ = false;
};

}  // namespace tracksplit
