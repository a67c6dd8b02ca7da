#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "protocol/peer/copy_messages.h"

namespace tracksplit {

/// A merger's signed copies of what the metadata store holds. It cannot check them, and never acts on them.
///
/// They are stored as a series of checksummed CopyUpdates. Each prefix of it is the state of an earlier
/// commit, so the coordinator completes a file that is cut off or damaged like that of a merger that was
/// down.
class CopyStore {
 public:
  /// See DirectoryClientOptions::store_copies. It may be null.
  using Writer = std::function<void(const Bytes& content, bool is_replacement)>;

  CopyStore(const Bytes& stored, Writer write);

  /// `replica_ids` are those of the merger's logs.
  CopyInventory make_inventory(const std::vector<ChannelId>& replica_ids) const;
  void send_report(std::vector<NodeId> mergers, const std::function<void(const CopyReport&)>& send) const;
  /// A coordinator has recently told this process that it has removed the channel.
  bool is_channel_removed(ChannelId id) const { return removed_ids_.contains(id); }

  /// Returns the channels that the update has removed. It takes effect with its last message.
  std::vector<ChannelId> handle_update(CopyUpdate update);
  void handle_session_end() { incomplete_update_ = {}; }

 private:
  void apply_update(const CopyUpdate& update);
  void store_update(const CopyUpdate& update);

  Writer write_;
  CommitId commit_;
  std::string key_id_;
  std::map<std::string, IntentRecord> records_;
  std::map<ChannelId, ChannelCopy> channels_;
  CopyUpdate incomplete_update_;
  std::set<ChannelId> removed_ids_;
  /// The same, the oldest first.
  std::deque<ChannelId> removal_order_;
  size_t stored_size_ = 0;
  /// The file is replaced when it exceeds this size. A process appends only to a file that it has written.
  size_t max_stored_size_ = 0;
};

}  // namespace tracksplit
