#pragma once

// The messages of a forced takeover that involve an ingest or a coordinator. ChannelEntry::generations starts
// the takeover, and the mergers seal each other with the messages in replication_messages.h.

#include "base/core/generation.h"
#include "base/wire/frame.h"

namespace tracksplit {

/// From the ingest of a publisher to the coordinator, repeated while the log acknowledges nothing. It has no
/// reply: a coordinator that agrees adds a GenerationEntry that names the sender.
struct RequestTakeover {
  static constexpr MessageType type = 250;
  ChannelId channel = ChannelId::none;
  /// ChannelEntry::get_generation_term() in the sender's view. A request for an earlier one is obsolete.
  Term generation_term{};
  /// The highest term that the sender knows from a leader or its publisher. The new generation exceeds it.
  Term highest_term{};
  /// For how long the sender has awaited an acknowledgement, at most since it learned of that generation.
  Duration stall_time{};
  std::vector<NodeId> unreachable_mergers;
  /// The leader lacks units that its own generation has acknowledged, because two disks were rolled back. The
  /// coordinator agrees at once, and sets GenerationEntry::is_log_behind.
  bool is_log_behind = false;
  /// False if a new or waiting session asks, as after a restart of the encoder.
  bool is_publishing = true;
};

/// From GenerationEntry::ingest to the recovery leader, when the ingest's view gets that entry. It is
/// repeated until the generation has a leader, because the receiver may get the entry later. The ingest has
/// closed its streams to earlier generations, and acknowledges no progress of theirs any more.
struct IngestSealed {
  static constexpr MessageType type = 370;
  ChannelId channel = ChannelId::none;
  /// GenerationEntry::term.
  Term term{};
  /// The latest timestamp, with its session's offset, that the ingest has forwarded; empty if it knows none.
  std::optional<SourceTime> released_bound;
};

}  // namespace tracksplit
