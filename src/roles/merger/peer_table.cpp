#include "roles/merger/peer_table.h"

namespace tracksplit {

Link* PeerTable::get_link(NodeId node) {
  auto found = peers_.find(node);
  if (found == peers_.end()) {
    const NodeEntry* entry = directory_.find_node(node);
    if (entry == nullptr || entry->state == NodeState::lost) return nullptr;
    found = peers_.emplace(node, Peer{.link = &links_.dial_peer(node, entry->peer_address)}).first;
    links_.enable_urgent_messages(*found->second.link);
  }
  found->second.last_use_time = runtime_.get_observed_time();
  return found->second.link;
}

PeerState PeerTable::get_state(NodeId node) {
  const Link* link = get_link(node);
  if (link == nullptr || !link->is_up()) return {.is_lost = directory_.is_node_lost(node)};
  PeerState state{
      .is_up = true, .is_suspected = !link->is_up_both_ways(), .queued_size = link->get_queued_size()};
  // The dialed link carries only the peer's heartbeats, so a short stall makes it suspected. The peer counts
  // as suspected only if the link that it dialed is too.
  if (link->is_suspected()) {
    const auto found = accepted_links_.find(node);
    const Link* accepted = found == accepted_links_.end() ? nullptr : links_.find(found->second);
    state.is_suspected |= accepted == nullptr || accepted->is_suspected();
  }
  return state;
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

void PeerTable::close_unused_links() {
  std::erase_if(accepted_links_, [&](const auto& item) { return links_.find(item.second) == nullptr; });
  std::erase_if(peers_, [&](const auto& item) {
    if (runtime_.get_observed_time() - item.second.last_use_time < 2 * links_.get_timing().close_timeout)
      return false;
    links_.close_link(item.second.link->get_id());
    return true;
  });
}

}  // namespace tracksplit
