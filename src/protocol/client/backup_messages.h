#pragma once

// What an ingest tells only the publishers that have sent PublishAsBackup. Such a publisher usually relays an
// encoder that cannot resend, so it holds the only copy of its units.

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Repeated after PublishWaiting while the other session is silent or sends a backlog, or no leader answers.
/// That session's source may have stopped already.
struct PublishDelayed {
  static constexpr MessageType type = 19;
};

/// Precedes the first PublishWaiting of a connection for each incarnation.
struct AwaitedIncarnation {
  static constexpr MessageType type = 28;
  ChannelId incarnation = ChannelId::none;
};

/// PublishAsBackup with its extension, which ingests of earlier releases skip.
struct PublishAsWaitingBackup {
  static constexpr MessageType type = PublishAsBackup::type;
  static constexpr size_t base_field_count = 0;
  /// From the last AwaitedIncarnation, unless the session has been accepted since. The request is refused if
  /// an operator has ended or stopped that broadcast, or may have done so before it expired.
  ChannelId awaited_incarnation = ChannelId::none;
};

}  // namespace tracksplit
