#pragma once

// What an ingest tells only the publishers that have sent PublishAsBackup. Such a publisher usually relays an
// encoder that cannot resend, so it holds the only copy of its units.

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Precedes the Error of an accepted connection. No merger has received a unit of this connection from
/// `end_sequence` on, so those units may continue in another incarnation.
struct PublishForwarded {
  static constexpr MessageType type = 18;
  PerSource<uint64_t> end_sequence;
};

/// Repeated after PublishWaiting while the other session is silent or sends a backlog, or no leader answers.
/// That session's source may have stopped already.
struct PublishDelayed {
  static constexpr MessageType type = 19;
};

}  // namespace tracksplit
