#include "roles/merger/peer_table.h"

namespace tracksplit {
namespace {

/// Leaderships return to a zone within this time.
constexpr Duration zone_recovery_time = 60s;
constexpr int min_silent_merger_count = 2;
/// The coordinator takes fewer than three mergers of each zone for single failures, and repairs them at once.
constexpr int min_merger_count = 9;

}  // namespace

PeerTable::Peer* PeerTable::get_peer(NodeId node) {
  auto found = peers_.find(node);
  if (found == peers_.end()) {
    const NodeEntry* entry = directory_.find_node(node);
    if (entry == nullptr || entry->state == NodeState::lost) return nullptr;
    found = peers_
                .emplace(node, Peer{.link = &links_.dial_peer(node, entry->peer_address),
                                    .has_accepted_link = accepted_links_.contains(node)})
                .first;
    links_.enable_urgent_messages(*found->second.link);
  }
  found->second.last_use_time = runtime_.get_observed_time();
  return &found->second;
}

Link* PeerTable::get_link(NodeId node) {
  const Peer* peer = get_peer(node);
  return peer == nullptr ? nullptr : peer->link;
}

PeerState PeerTable::get_state(NodeId node) {
  const Peer* peer = get_peer(node);
  if (peer == nullptr || !peer->link->is_up()) return {.is_lost = directory_.is_node_lost(node)};
  const Link& link = *peer->link;
  PeerState state{.is_up = true,
                  .is_suspected = !link.is_up_both_ways() || !peer->has_accepted_link,
                  .can_reply = peer->has_accepted_link,
                  .queued_size = link.get_queued_size()};
  // The dialed link carries only the peer's heartbeats, so a short stall makes it suspected. The peer counts
  // as suspected only if the link that it dialed is too.
  if (link.is_suspected() && !state.is_suspected) {
    const Link* accepted = links_.find(*accepted_links_.at(node).rbegin());
    state.is_suspected = accepted == nullptr || accepted->is_suspected();
  }
  return state;
}

void PeerTable::probe_backlog(NodeId node) {
  const PeerState state = get_state(node);
  if (!state.is_up || state.is_suspected) return;
  // A peer that has paused for this long is suspected.
  const Timing& timing = links_.get_timing();
  if (links_.probe_link(*get_link(node)) >= 3 * timing.heartbeat_interval)
    backlog_end_time_ = runtime_.get_observed_time() + timing.get_reply_timeout();
}

Duration PeerTable::get_network_delay() const {
  // The backlog itself is no measure of the other links, and must not refuse channels.
  const bool has_backlog = runtime_.get_observed_time() < backlog_end_time_;
  return std::max(links_.get_network_delay(), has_backlog ? max_queueing_delay : 0us);
}

void PeerTable::add_accepted_link(const Link& link) {
  accepted_links_[link.get_peer()].insert(link.get_id());
  if (const auto peer = peers_.find(link.get_peer()); peer != peers_.end())
    peer->second.has_accepted_link = true;
}

void PeerTable::remove_accepted_link(const Link& link) {
  std::set<LinkId>& ids = accepted_links_[link.get_peer()];
  ids.erase(link.get_id());
  if (!ids.empty()) return;
  accepted_links_.erase(link.get_peer());
  if (const auto peer = peers_.find(link.get_peer()); peer != peers_.end())
    peer->second.has_accepted_link = false;
}

std::vector<NodeId> PeerTable::list_unreachable_peers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.outage.has_lasted(links_.get_timing().silence_timeout, runtime_.get_observed_time()))
      nodes.push_back(node);
  }
  return nodes;
}

void PeerTable::send_replica_message(NodeId node, const ReplicaMessage& message) {
  Link* link = get_link(node);
  if (link == nullptr || !link->is_up()) return;
  std::visit(
      [&]<class Message>(const Message& value) {
        if constexpr (std::is_same_v<Message, VoteRequest> || std::is_same_v<Message, VoteReply>) {
          link->send_urgent(value);
        } else {
          link->send(value);
        }
      },
      message);
}

void PeerTable::update_address(NodeId node) {
  const NodeEntry* entry = directory_.find_node(node);
  if (entry != nullptr && peers_.contains(node)) links_.dial_peer(node, entry->peer_address);
}

bool PeerTable::has_silent_zone() const {
  const auto is_peer_silent = [](const auto& item) {
    return item.second.was_up && !item.second.link->is_up();
  };
  if (std::ranges::none_of(peers_, is_peer_silent)) return false;
  std::map<std::string_view, int> silent_counts;
  std::set<std::string_view> running_zones;
  int merger_count = 0;
  for (const auto& [id, node] : directory_.get_nodes()) {
    if (node.role != Role::merger || node.state == NodeState::lost) continue;
    ++merger_count;
    const auto peer = peers_.find(id);
    const bool is_peer = peer != peers_.end();
    if (id == directory_.get_self_id() || (is_peer && peer->second.link->is_up())) {
      running_zones.insert(node.zone);
    } else if (node.state == NodeState::down || (is_peer && is_peer_silent(*peer))) {
      ++silent_counts[node.zone];
    }
  }
  if (merger_count < min_merger_count) return false;
  return std::ranges::any_of(silent_counts, [&](const auto& item) {
    return item.second >= min_silent_merger_count && !running_zones.contains(item.first);
  });
}

void PeerTable::check_links() {
  const Instant now = runtime_.get_observed_time();
  for (auto& [node, peer] : peers_) {
    peer.outage.observe_link(*peer.link, directory_, now);
    peer.was_up |= peer.link->is_up();
  }
  if (has_silent_zone()) zone_outage_end_time_ = now + zone_recovery_time;
  std::erase_if(peers_, [&](const auto& item) {
    const Peer& peer = item.second;
    if (peer.outage.is_active() || now - peer.last_use_time < 2 * links_.get_timing().close_timeout)
      return false;
    links_.close_link(peer.link->get_id());
    return true;
  });
}

}  // namespace tracksplit
