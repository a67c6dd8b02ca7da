#pragma once

#include "protocol/peer/copy_messages.h"
#include "roles/coordinator/metadata/commit_history.h"
#include "roles/coordinator/nodes/node_registry.h"

namespace tracksplit {

/// Adds to the state what the mergers' copies have and the store lacks. The order of the reports does not
/// matter, and repeating one changes nothing.
class CopyMerge {
 public:
  struct Result {
    /// The records that were newer than the store's.
    std::vector<IntentRecord> adopted_records;
    /// A copy that the store lacks is not signed with the key that the mergers are known to have.
    bool has_invalid_signature = false;
  };

  CopyMerge(ClusterState& state, NodeRegistry& registry, CommitHistory& history)
      : state_(state), registry_(registry), history_(history) {}

  /// Call it at each registration of a merger.
  void add_inventory(NodeId merger, const CopyInventory& inventory);
  /// `commit` is that of the merger's inventory. Throws ProtocolError if a copy is malformed.
  Result merge_report(NodeId merger, CommitId commit, CopyReport report);
  /// Call it once the running mergers have reported. It forgets the entries of channels that have ended or
  /// moved since the store's backup, applies the merged stops, and announces any change.
  void complete_merge();

  /// `merger` has registered, and is not subscribed yet.
  void set_waiting(NodeId merger, bool is_waiting) { inventories_[merger].is_waiting = is_waiting; }
  bool is_waiting(NodeId merger) const {
    return inventories_.contains(merger) && inventories_.at(merger).is_waiting;
  }

 private:
  struct Inventory {
    /// Sorted; as of the merger's latest registration.
    std::vector<ChannelId> channel_ids;
    bool is_waiting = false;
  };

  void merge_channel(NodeId merger, const CopiedEntry& copy);
  /// More of the channel's replicas are known to lack it than to hold it.
  bool is_obsolete(const ChannelEntry& channel) const;
  /// `merger` was no member of the cluster any more at the latest commit that a report has had.
  bool has_left(NodeId merger, const ChannelEntry& channel) const;

  ClusterState& state_;
  NodeRegistry& registry_;
  CommitHistory& history_;
  std::map<NodeId, Inventory> inventories_;
  /// Of the report with the latest commit.
  uint64_t latest_commit_number_ = 0;
  std::set<NodeId> latest_mergers_;
  /// Since the last complete_merge().
  size_t adopted_record_count_ = 0;
  std::set<ChannelId> adopted_channels_;
};

}  // namespace tracksplit
