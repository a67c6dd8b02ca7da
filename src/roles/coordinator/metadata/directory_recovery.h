#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Rebuilds the directory from the views of running nodes, after every copy of the metadata store was erased
/// or rolled back. Publishing the store's own, older directory would reuse channel ids and drop live
/// channels.
class DirectoryRecovery {
 public:
  DirectoryRecovery(uint64_t cluster_id, Instant now);

  uint64_t get_cluster_id() const { return cluster_id_; }
  bool has_view_from(NodeId node) const { return contributors_.contains(node); }
  void add_view(NodeId node, DirectoryUpdate snapshot);

  /// Every running node has had the time to send its view.
  bool is_complete(Instant now) const { return now >= deadline_; }
  /// Returns the newest view, with the configurations of all views; empty if no node sent one.
  std::optional<DirectoryUpdate> take_snapshot();

 private:
  uint64_t cluster_id_;
  Instant deadline_;
  std::set<NodeId> contributors_;
  std::optional<DirectoryUpdate> newest_;
  std::map<ChannelId, ChannelConfig> configs_;
};

}  // namespace tracksplit
