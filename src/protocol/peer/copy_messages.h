#pragma once

// Mergers keep signed copies of what the metadata store holds, and return them to a store that lacks them.

#include "protocol/peer/control_messages.h"
#include "protocol/stored/intent_record.h"

namespace tracksplit {

/// The value of a ChannelCopy.
struct CopiedEntry {
  static constexpr size_t base_field_count = 2;
  ChannelEntry channel;
  /// The mergers that `channel` lists.
  std::vector<NodeEntry> mergers;
};

struct ChannelCopy {
  static constexpr size_t base_field_count = 4;
  ChannelId id = ChannelId::none;
  /// ChannelEntry::revision.
  uint64_t revision = 0;
  /// An encoded CopiedEntry. A merger does not decode it, so an older release loses no signed field.
  Bytes value;
  std::string signature;

  bool operator==(const ChannelCopy&) const = default;
};

/// Changes a merger's copies: every IntentRecord, and the entries of the channels that it holds. It precedes
/// the DirectoryUpdate of its commit.
struct CopyUpdate {
  static constexpr MessageType type = 280;
  static constexpr size_t base_field_count = 9;
  /// With this update, the merger has all records of that commit.
  CommitId commit;
  /// Identifies the key of the signatures.
  std::string key_id;
  /// The next message continues this update.
  bool has_more = false;
  /// Discards the earlier records.
  bool replaces_records = false;
  std::vector<IntentRecord> records;
  /// Tombstones that the store has dropped.
  std::vector<std::string> dropped_keys;
  std::vector<ChannelCopy> channels;
  /// The merger discards their copies. That deletes no log.
  std::vector<ChannelId> dropped_channels;
  /// The coordinator has removed these channels, so the merger also deletes their logs.
  std::vector<ChannelId> removed_channels;
};

/// The store lacks the commit of a merger's CopyInventory. The answer is a series of CopyReports.
struct FetchCopies {
  static constexpr MessageType type = 281;
};

struct CopyReport {
  static constexpr MessageType type = 282;
  /// The next message continues this report.
  bool has_more = false;
  std::vector<IntentRecord> records;
  std::vector<ChannelCopy> channels;
  /// In the last message: all mergers of the sender's latest view.
  std::vector<NodeId> mergers;
};

}  // namespace tracksplit
