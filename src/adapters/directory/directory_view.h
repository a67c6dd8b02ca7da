#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// The entries that one update added, changed or removed.
struct ViewChanges {
  std::vector<NodeId> nodes;
  std::vector<ChannelId> channels;
};

/// One version of the directory, or a node's part of it.
class DirectoryView {
 public:
  DirectoryView() = default;
  DirectoryView(const DirectoryView&) = delete;
  DirectoryView& operator=(const DirectoryView&) = delete;

  /// A snapshot replaces the nodes and the blocks. An entry of `update` that has no configuration keeps the
  /// one that the view holds.
  ViewChanges apply_update(DirectoryUpdate update);
  /// Returns an update of the current version without entries.
  DirectoryUpdate make_empty_update() const;
  /// Returns the nodes and the blocks.
  DirectoryUpdate make_snapshot() const;

  ViewVersion get_version() const { return version_; }
  ChannelId get_next_channel_id() const { return next_channel_id_; }
  uint16_t get_cluster_version() const { return cluster_version_; }
  bool is_initialized() const { return version_.cluster_id != 0; }
  const std::map<NodeId, NodeEntry>& get_nodes() const { return nodes_; }
  const std::map<ChannelId, ChannelEntry>& get_channels() const { return channels_; }
  const std::set<AccessBlock>& get_blocks() const { return blocks_; }

  const NodeEntry* find_node(NodeId id) const;
  const ChannelEntry* find_channel(ChannelId id) const;
  /// See DirectoryUpdate::unknown_ids.
  const std::vector<ChannelIdRange>& get_unknown_ids() const { return unknown_ids_; }
  bool is_id_unknown(ChannelId id) const;
  /// The id has been used, and its entry is gone.
  bool is_channel_removed(ChannelId id) const;
  /// For a view that has all entries of `name`.
  bool is_incarnation_removed(const std::string& /*name*/, ChannelId id) const {
    return is_channel_removed(id);
  }
  /// Returns the latest incarnation of `name`, or null.
  const ChannelEntry* find_channel_by_name(const std::string& name) const;
  /// The ids of all entries, by their name.
  const std::map<std::string, std::set<ChannelId>>& get_incarnations() const { return incarnations_; }
  std::vector<EntryStamp> list_stamps() const;
  /// The ids of the entries of `name`.
  const std::set<ChannelId>& list_incarnations(const std::string& name) const;

  void set_next_channel_id(ChannelId id) { next_channel_id_ = id; }
  /// Each returns whether the view changed.
  bool put_node(NodeEntry node);
  bool put_channel(ChannelEntry channel);
  bool erase_node(NodeId id);
  bool erase_channel(ChannelId id);

  void set_blocked(const AccessBlock& block, bool is_blocked);

 private:
  ViewVersion version_;
  ChannelId next_channel_id_{1};
  std::vector<ChannelIdRange> unknown_ids_;
  uint16_t cluster_version_ = min_peer_protocol_version;
  std::map<NodeId, NodeEntry> nodes_;
  std::map<ChannelId, ChannelEntry> channels_;
  std::map<std::string, std::set<ChannelId>> incarnations_;
  std::set<AccessBlock> blocks_;
  /// The coordinator looks entries up for every report, and the maps have thousands.
  std::unordered_map<NodeId, NodeEntry*> nodes_by_id_;
  std::unordered_map<ChannelId, ChannelEntry*> channels_by_id_;
};

}  // namespace tracksplit
