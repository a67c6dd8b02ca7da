#pragma once

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/copy_messages.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

std::string sign_channel_copy(const RecordSigner& signer, const ChannelCopy& copy);

/// Keeps the signed copies on the registered mergers equal to what the store has committed: every
/// IntentRecord on each of them, and each channel's entry on its holders.
class CopyPublisher {
 public:
  /// `view` is the committed directory, and must outlive this object.
  CopyPublisher(LinkPool& links, const DirectoryView& view, const IntentStore& intents);

  /// Sends what `inventory` lacks, and every later change. `is_included` says that the store includes the
  /// inventory's commit, so that it has removed each copied channel which it lacks.
  void add_merger(Link& link, NodeId merger, const CopyInventory& inventory, bool is_included);
  void remove_merger(NodeId merger) { merger_links_.erase(merger); }
  bool has_merger() const { return !merger_links_.empty(); }
  /// Call it before `changes` are applied to the view.
  void publish(const CommitChanges& changes);

 private:
  /// Takes the entries of the mergers from `changed_nodes` or else the view.
  ChannelCopy make_copy(const ChannelEntry& channel, const std::vector<NodeEntry>& changed_nodes) const;
  void remove_holder(NodeId merger, ChannelId id);

  LinkPool& links_;
  const DirectoryView& view_;
  RecordSigner signer_;
  /// Unlike those of the IntentStore, they are all committed.
  IntentStore::Records records_;
  /// The highest IntentRecord::commit_number.
  uint64_t last_record_commit_ = 0;
  std::map<NodeId, std::set<ChannelId>> held_channels_;
  std::map<NodeId, LinkId> merger_links_;
};

}  // namespace tracksplit
