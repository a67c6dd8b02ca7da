#pragma once

#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// The part of a broadcast that a takeover has lost, and that a former holder of its log may have kept.
struct ArchiveRange {
  /// The log's generation number is from the first to before the second.
  uint32_t first_generation_number = 0;
  uint32_t end_generation_number = 0;
  /// No bundle from this time on is needed.
  SourceTime end_timestamp;

  bool operator==(const ArchiveRange&) const = default;
};

/// A Subscribe to any holder of a log, which needs no leader. It ends with a CloseStream after the last
/// bundle that the holder knows as committed.
struct ReadHolder {
  static constexpr MessageType type = 389;
  /// Without it, the holder reads its current replica.
  std::optional<ArchiveRange> archive;
  Subscribe subscription;
};

}  // namespace tracksplit
