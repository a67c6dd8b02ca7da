#pragma once

#include <map>

#include "directory/directory.h"
#include "net/link_pool.h"
#include "storage/log_store.h"

namespace tracksplit {

/// The links from one merger to the mergers that share a channel with it, dialed on demand.
class PeerTable {
 public:
  PeerTable(Runtime& runtime, LinkPool& links, const Directory& directory)
      : runtime_(runtime), links_(links), directory_(directory) {}

  /// Returns null if the directory has no address for `node`.
  Link* get_link(NodeId node);
  bool is_up(NodeId node) {
    const Link* link = get_link(node);
    return link != nullptr && link->is_up();
  }
  bool is_lost(NodeId node) const;

  /// Dropped unless the link is up; every replication message is repeated or superseded.
  template <class Message>
  void send(NodeId node, const Message& message) {
    if (Link* link = get_link(node); link != nullptr && link->is_up()) link->send(message);
  }

  /// Limits how many channels copy old entries to `node` at once, so that live entries keep their latency
  /// and each copy finishes soon. The slot is free again when the returned pointer is destroyed.
  /// Each priority has its own slots, so a stalled channel never waits for the repair of a running one.
  std::shared_ptr<void> acquire_catch_up_slot(NodeId node, ReadPriority priority);

  /// Spaces the background chunks of all channels further apart as the event loop nears saturation.
  bool try_start_catch_up_chunk();

  void update_address(NodeId node);
  void hang_up_unused_links();

 private:
  struct Peer {
    Link* link = nullptr;
    Instant last_use_time;
    std::shared_ptr<void> background_slots = std::make_shared<char>();
    std::shared_ptr<void> urgent_slots = std::make_shared<char>();
  };

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  std::map<NodeId, Peer> peers_;
  Instant next_chunk_time_;
};

}  // namespace tracksplit
