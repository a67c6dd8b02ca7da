#pragma once

// Ingests and edges get only the entries of the channel names that they watch. A node without a coordinator
// asks the mergers.

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// No channel has a longer name.
inline constexpr size_t max_watched_name_size = 255;
/// For one node.
inline constexpr size_t max_watched_name_count = 50'000;

struct WatchedName {
  std::string name;
  /// compute_name_digest of the node's view.
  uint64_t digest = 0;
};

/// The coordinator answers with NameEntries for each added name whose digest differs from its own, and then
/// with WatchConfirmed. Its later updates in this session include the entries of those names.
struct WatchNames {
  static constexpr MessageType type = 271;
  uint64_t serial = 0;
  std::vector<WatchedName> added;
  std::vector<std::string> removed;
};

struct WatchConfirmed {
  static constexpr MessageType type = 272;
  uint64_t serial = 0;
  /// See DirectoryUpdate.
  ChannelId next_channel_id = ChannelId::none;
};

/// Asks a merger, which answers with NameEntries.
struct FetchName {
  static constexpr MessageType type = 273;
  uint64_t cluster_id = 0;
  std::string name;
  bool needs_configs = false;
};

struct NameEntries {
  static constexpr MessageType type = 274;
  std::string name;
  std::vector<ChannelEntry> channels;
  /// An entry of `name` with a lower id that `channels` lacks has been removed.
  ChannelId next_channel_id = ChannelId::none;
  /// The sender is the active coordinator, or gets every change of `name` from it.
  bool is_current = false;
};

/// Asks a merger for its view. One that has no view of that cluster does not answer.
struct FetchDirectory {
  static constexpr MessageType type = 277;
  /// The answer has a snapshot unless the merger's view is older than this.
  ViewVersion min_version;
  /// If the sender is a merger: it gets NameEntries first, with the entries that it holds, whose route it
  /// keeps or that `held_entries` lists, unless it has them.
  NodeId merger = NodeId::none;
  std::vector<EntryStamp> held_entries;
};

struct FetchedDirectory {
  static constexpr MessageType type = 278;
  /// The merger has a session, so entries may have changed whatever the version is.
  bool has_coordinator = false;
  /// The nodes and blocks.
  std::optional<DirectoryUpdate> snapshot;
};

}  // namespace tracksplit
