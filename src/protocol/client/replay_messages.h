#pragma once

// What an ingest exchanges only with a publisher that has set PublishRequest::settled. Such a publisher keeps
// its acknowledged units for a log that loses them in a takeover.

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Beyond either limit, a publisher or an ingest drops its oldest acknowledged units whatever their age.
inline constexpr size_t max_ring_byte_count = 32 * 1024 * 1024;
inline constexpr size_t max_ring_unit_count = 16 * 1024;

/// Precedes the first progress from each new leader. See SettledInput::term.
struct PublishTerm {
  static constexpr MessageType type = 40;
  Term term{};
};

/// Asks for the acknowledged units in this range. It may precede PublishAccepted.
struct PublishReplayRequest {
  static constexpr MessageType type = 41;
  PerSource<uint64_t> first_sequence;
  PerSource<uint64_t> end_sequence;
};

/// It gets no second outcome.
struct PublishReplayUnit {
  static constexpr MessageType type = 42;
  Unit unit;
};

/// Ends the answer to one PublishReplayRequest.
struct PublishReplayEnd {
  static constexpr MessageType type = 44;
  static constexpr size_t max_rejected_range_count = 64;
  /// The latest ones. They stay rejected.
  std::vector<RejectedRange> rejected;
  /// The sender has dropped the units before these sequence numbers, for their age or size.
  PerSource<uint64_t> expired_end;
};

}  // namespace tracksplit
