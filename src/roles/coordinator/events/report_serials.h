#pragma once

#include "adapters/etcd/metadata_store.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Each node's latest report of moves or refusals. It is stored with their events, so that a report which a
/// node repeats after a failover counts once.
class ReportSerials {
 public:
  ReportSerials(const ClusterState& state, const std::vector<StoreWrite>& stored_entries);

  /// Returns false if the report was recorded before. A report without events has a `serial` of zero.
  bool record_serial(NodeId node, uint64_t serial);
  /// Adds at most one write.
  void take_writes(std::vector<StoreWrite>& writes);

 private:
  struct Entry {
    NodeId node = NodeId::none;
    /// Identifies the process; see RegisterNode::start_time.
    Duration start_time{};
    uint64_t serial = 0;
  };
  struct StoredEntries {
    std::vector<Entry> entries;
  };

  const ClusterState& state_;
  std::map<NodeId, Entry> entries_;
  bool has_changed_ = false;
};

}  // namespace tracksplit
