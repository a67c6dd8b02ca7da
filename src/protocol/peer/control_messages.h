#pragma once

// Messages between a node's DirectoryClient and a coordinator, or a merger that serves its cached view.

#include "protocol/client/client_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Identifies one commit to the metadata store, even if the store is rolled back later.
struct CommitId {
  /// Random for each election of a coordinator; zero in formats 1 to 4.
  uint64_t tenure_id = 0;
  /// Unix microseconds, raised above every number that the coordinator has seen. Zero is no commit.
  uint64_t number = 0;

  bool operator==(const CommitId&) const = default;
};

/// Identifies one committed state of the directory.
struct ViewVersion {
  static constexpr size_t base_field_count = 2;
  /// Zero for a node that has never joined a cluster.
  uint64_t cluster_id = 0;
  uint64_t number = 0;
  uint64_t tenure_id = 0;
  /// The latest commit that has changed an IntentRecord.
  CommitId intent_commit{};

  CommitId get_commit() const { return {tenure_id, number}; }
  bool operator==(const ViewVersion&) const = default;
};

struct ChannelIdRange {
  ChannelId first = ChannelId::none;
  ChannelId end = ChannelId::none;

  bool contains(ChannelId id) const { return id >= first && id < end; }
  bool operator==(const ChannelIdRange&) const = default;
};

/// What a merger keeps on its disk for the coordinators; see copy_messages.h.
struct CopyInventory {
  struct Channel {
    ChannelId id = ChannelId::none;
    /// ChannelEntry::revision of the copy; empty if the merger has only the log.
    std::optional<uint64_t> revision;
  };

  /// CopyUpdate::commit and key_id of the latest complete update.
  CommitId commit;
  std::string key_id;
  std::vector<Channel> channels;
};

/// A node's first message on its link to each coordinator. Later, it ends the session on that link: the
/// coordinator forgets the registration. The answer is a CoordinatorNotice.
struct ResetSession {
  static constexpr MessageType type = 205;
  uint64_t serial = 0;
};

/// Answers ResetSession, and is repeated whenever one of its fields changes.
struct CoordinatorNotice {
  static constexpr MessageType type = 206;
  /// Of the latest ResetSession. Earlier frames on the link belong to an earlier session.
  uint64_t session_serial = 0;
  /// The revision of the leader record at the sender's election; zero if the sender is a standby.
  int64_t leader_revision = 0;
  /// The sender's advertised address.
  std::string address;
  /// From a standby: the last coordinator that it has seen active, if any.
  std::string leader_address;
};

/// Summarizes the nodes and the blocks of a view: for each bucket, the exclusive or of its entries' hashes.
struct ViewDigest {
  static constexpr size_t bucket_count = 64;
  /// Each is empty, or has bucket_count elements.
  std::vector<uint64_t> nodes;
  std::vector<uint64_t> blocks;

  bool operator==(const ViewDigest&) const = default;
};

/// Identifies one state of a channel's entry.
struct EntryStamp {
  ChannelId id = ChannelId::none;
  uint64_t revision = 0;
  /// The holder has the current configuration too.
  bool has_config = false;

  bool operator==(const EntryStamp&) const = default;
};

/// Starts a session with the active coordinator. It is repeated when the node starts to drain.
struct RegisterNode {
  static constexpr MessageType type = 200;
  NodeEntry node;
  /// The latest version that the node has seen, in this or an earlier process.
  ViewVersion version;
  /// On the node's own clock. It distinguishes a restart from a reconnect.
  Duration start_time{};
  /// Mergers only.
  CopyInventory copies;
  /// What the node has already, and the coordinator therefore omits.
  ViewDigest digest;
  /// Mergers only.
  std::vector<EntryStamp> held_entries;
};

/// Precedes the first DirectoryUpdate of a session. It has all nodes and blocks of the buckets in which
/// RegisterNode::digest differs from the directory's.
struct ViewBuckets {
  static constexpr MessageType type = 275;
  /// One bit per bucket.
  uint64_t node_mask = 0;
  uint64_t block_mask = 0;
  std::vector<NodeEntry> nodes;
  std::vector<AccessBlock> blocks;
};

struct EncodedViewBuckets {
  static constexpr MessageType type = ViewBuckets::type;
  EncodedTail buckets;
};

/// Ends the session. The node registers again after a backoff.
struct RedirectNode {
  static constexpr MessageType type = 201;
  /// Set if the active coordinator rejects the registration.
  std::string rejection;
  /// The node was declared lost, and must stop.
  bool is_lost = false;
};

struct DirectoryUpdate {
  static constexpr MessageType type = 202;
  static constexpr size_t base_field_count = 9;
  ViewVersion version;
  /// Every lower id that is in neither the directory nor `unknown_ids` has been removed.
  ChannelId next_channel_id{1};
  /// Replaces the whole view. Otherwise it applies to the view of the previous update on this link.
  bool is_snapshot = false;
  std::vector<NodeEntry> nodes;
  std::vector<NodeId> removed_nodes;
  std::vector<ChannelEntry> channels;
  std::vector<ChannelId> removed_channels;
  std::vector<AccessBlock> blocks;
  std::vector<AccessBlock> removed_blocks;
  /// The peer protocol version that every node speaks. It never decreases.
  uint16_t cluster_version = 0;
  /// The ids below `next_channel_id` that a rolled-back store may have issued. Their absence proves nothing.
  std::vector<ChannelIdRange> unknown_ids;
};

/// A DirectoryUpdate without channel configurations, encoded once for all of its recipients.
struct EncodedDirectoryUpdate {
  static constexpr MessageType type = DirectoryUpdate::type;
  EncodedTail update;
};

/// Precedes a DirectoryUpdate, for each of its channels: to ingests, and to the mergers that hold a replica.
struct ChannelConfigNotice {
  static constexpr MessageType type = 203;
  ChannelId channel = ChannelId::none;
  ChannelConfig config;
};

struct OpenChannel {
  static constexpr MessageType type = 210;
  uint64_t serial = 0;
  ChannelRequest request;
  /// If set, the request raises the reservation of this incarnation and starts none.
  ChannelId raised_incarnation = ChannelId::none;
  /// See PublishAsWaitingBackup. The ingest's view may not show yet how that broadcast has ended.
  ChannelId awaited_incarnation = ChannelId::none;
};

struct OpenChannelReply {
  static constexpr MessageType type = 211;
  uint64_t serial = 0;
  std::variant<ChannelId, Error> result;
};

struct ReportChannel {
  static constexpr MessageType type = 212;
  ChannelReport report;
};

struct ReportLoad {
  static constexpr MessageType type = 213;
  NodeLoad load;
};

/// Asks a node to drain and exit, as SIGTERM does.
struct DrainNode {
  static constexpr MessageType type = 214;
};

/// Asks an overloaded ingest to send the publisher of `channel` to the ingest at `address`.
struct MovePublisher {
  static constexpr MessageType type = 217;
  ChannelId channel = ChannelId::none;
  std::string address;
};

enum class AdminAction : uint8_t {
  create_channel,
  stop_channel,
  drain_node,
  remove_node,
  end_channel,
  allow_channel,
  revoke_credential,
  allow_credential,
  set_parameters,
  /// Changes nothing. Its outcome is `conflict` if `name` or `key_id` is revoked.
  check_credential,
  set_priority,
  /// Changes nothing. The reply's message is the peer address of the ingest that has the channel's publisher.
  locate_publisher
};

/// An operator's request to the active coordinator, on a link of its own.
struct AdminRequest {
  static constexpr MessageType type = 220;
  AdminAction action = AdminAction::create_channel;
  /// Of the channel or node, or the id of a token or key.
  std::string name;
  /// Only for create_channel.
  ChannelRequest channel;
  /// Only for set_parameters: the stage's name, and a JSON merge patch.
  std::string stage;
  std::string parameters;
  /// Only for check_credential.
  std::string key_id;
  /// Only for set_priority.
  int16_t priority = 0;
  /// Only for drain_node: the drain may interrupt every channel.
  bool is_forced = false;
  /// Only for create_channel: the bit rates of `channel` that the operator gave explicitly; otherwise zero.
  PerSource<uint32_t> max_kbps;
  /// Only for create_channel: the operator gave no format, so the coordinator chooses that of `channel`.
  bool is_format_omitted = false;
};

enum class AdminOutcome : uint8_t {
  ok,
  invalid_request,
  not_found,
  conflict,
  capacity_exhausted,
  unavailable
};

/// Sent once the request's effect is committed.
struct AdminReply {
  static constexpr MessageType type = 221;
  AdminOutcome outcome = AdminOutcome::ok;
  std::string message;
};

}  // namespace tracksplit
