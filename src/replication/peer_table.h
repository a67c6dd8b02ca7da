#pragma once

#include <map>

#include "directory/directory.h"
#include "net/link_pool.h"

namespace tracksplit {

enum class Transfer : uint8_t {
  /// The head of a log, for a replica without which its channel cannot commit.
  needed_head,
  head,
  history,
};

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

  /// Limits how many channels copy old entries to or from `node` at once, so that live entries keep their
  /// latency and each copy finishes soon. The slot is free again when the returned pointer is destroyed. Each
  /// kind has its own slots, so a stalled channel never waits for the repair of a running one.
  std::shared_ptr<void> acquire_transfer_slot(NodeId node, Transfer transfer);

  /// Spaces the history chunks of all channels further apart as the event loop nears saturation.
  bool try_start_history_chunk();

  void update_address(NodeId node);
  void hang_up_unused_links();

 private:
  struct Peer {
    Link* link = nullptr;
    Instant last_use_time;
    std::map<Transfer, std::shared_ptr<void>> slots;
  };

  Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  std::map<NodeId, Peer> peers_;
  Instant next_chunk_time_;
};

}  // namespace tracksplit
