#pragma once

// Messages that every node's peer port understands.

#include "base/core/identifiers.h"
#include "base/wire/frame.h"

namespace tracksplit {

enum class Role : uint8_t { coordinator, ingest, merger, video_processor, audio_processor, edge };

/// The first message in each direction of a link between nodes.
struct Hello {
  static constexpr MessageType type = 100;
  static constexpr size_t base_field_count = 3;
  NodeId node = NodeId::none;
  Role role = Role::coordinator;
  /// Set by the dialing node unless any node will do. Another node reads nothing that follows.
  NodeId expected_peer = NodeId::none;
  /// The sender's peer_protocol_version, which LinkPool sets. Version 1 did not send it.
  uint16_t version = 1;
  /// The connection accompanies the sender's link, and carries only its urgent messages.
  bool is_urgent = false;
};

/// Sent instead of Hello by a tool that wants one StatusReply.
struct StatusRequest {
  static constexpr MessageType type = 101;
  static constexpr size_t base_field_count = 1;
  /// Adds per-channel detail: for the channel of this name, or for all if it is "*". The active coordinator
  /// also accepts names with commas between them, and "!" for the condition of every channel.
  std::string channel;
  /// Adds "frame_samples" (base/core/frame_samples.h).
  bool has_frame_samples = false;
};

struct StatusReply {
  static constexpr MessageType type = 102;
  std::string json;
};

/// Sent when the peer is suspected, when it fails and when its silence ends. A node that can receive but not
/// send learns of its fault only from this.
struct SilenceReport {
  static constexpr MessageType type = 103;
  bool is_silent = false;
  bool is_suspected = false;
};

/// Measures the round trip: the receiver returns it at once with `is_reply` set.
struct Echo {
  static constexpr MessageType type = 104;
  bool is_reply = false;
  /// On the clock of the node that measures.
  Duration send_time{};
};

/// A Heartbeat on a link without work. Until the sender's next Heartbeat or work, its messages may be two
/// more silence timeouts apart.
struct IdleHeartbeat {
  static constexpr MessageType type = 105;
};

}  // namespace tracksplit
