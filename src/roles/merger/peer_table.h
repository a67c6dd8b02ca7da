#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "channel/replication/replica_environment.h"

namespace tracksplit {

/// The links from one merger to the mergers that share a channel with it, dialed on demand.
class PeerTable {
 public:
  PeerTable(Runtime& runtime, LinkPool& links, const Directory& directory)
      : runtime_(runtime), links_(links), directory_(directory) {}

  /// Returns null if the directory has no address for `node`.
  Link* get_link(NodeId node);
  PeerState get_state(NodeId node);
  /// The peer sends its own messages on `link`.
  void add_accepted_link(const Link& link) { accepted_links_[link.get_peer()] = link.get_id(); }

  /// Dropped unless the link is up; every replication message is repeated or superseded.
  template <class Message>
  void send(NodeId node, const Message& message) {
    if (Link* link = get_link(node); link != nullptr && link->is_up()) link->send(message);
  }
  /// Votes overtake queued entries.
  void send_replica_message(NodeId node, const ReplicaMessage& message);

  void update_address(NodeId node);
  void close_unused_links();

 private:
  struct Peer {
    Link* link = nullptr;
    Instant last_use_time;
  };

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, LinkId> accepted_links_;
};

}  // namespace tracksplit
