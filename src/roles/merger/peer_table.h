#pragma once

#include <map>
#include <set>

#include "adapters/directory/link_outage.h"
#include "channel/replication/replica_environment.h"

namespace tracksplit {

/// The links from one merger to the mergers that share a channel with it, dialed on demand.
class PeerTable {
 public:
  PeerTable(Runtime& runtime, LinkPool& links, const Directory& directory)
      : runtime_(runtime), links_(links), directory_(directory) {}

  /// Returns null if the directory has no address for `node`.
  Link* get_link(NodeId node);
  /// Of any role; null if it has closed.
  Link* find_link(LinkId id) const { return links_.find(id); }
  PeerState get_state(NodeId node);
  /// The peer sends its own messages on `link`.
  void add_accepted_link(const Link& link);
  /// `link` is silent or closed.
  void remove_accepted_link(const Link& link);
  /// Returns the running mergers that this one has tried to reach for a while, and cannot.
  std::vector<NodeId> list_unreachable_peers() const;
  /// Tests whether the link to `node` is the reason why commits wait for it. With fair queueing, a full
  /// interface delays only its busiest links, which LinkPool::get_network_delay() takes for slow peers.
  void probe_backlog(NodeId node);
  /// LinkPool::get_network_delay(), but at least that of a busy network while such a link has a backlog.
  Duration get_network_delay() const;
  /// Within the last minute, several mergers of one zone were silent, and none of it was reachable.
  bool is_in_zone_outage() const { return runtime_.get_observed_time() < zone_outage_end_time_; }

  /// Dropped unless the link is up; every replication message is repeated or superseded.
  template <class Message>
  void send(NodeId node, const Message& message) {
    if (Link* link = get_link(node); link != nullptr && link->is_up()) link->send(message);
  }
  /// Votes overtake queued entries.
  void send_replica_message(NodeId node, const ReplicaMessage& message);

  void update_address(NodeId node);
  /// Call it periodically. It closes the unused links, unless they still have to show the end of a partition.
  void check_links();

 private:
  struct Peer {
    Link* link = nullptr;
    Instant last_use_time;
    bool has_accepted_link = false;
    bool was_up = false;
    LinkOutage outage;
  };

  Peer* get_peer(NodeId node);
  bool has_silent_zone() const;

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  std::map<NodeId, Peer> peers_;
  /// Those that are up. After a reconnect, a peer can briefly have two.
  std::map<NodeId, std::set<LinkId>> accepted_links_;
  /// In observed time.
  Instant backlog_end_time_;
  Instant zone_outage_end_time_;
};

}  // namespace tracksplit
