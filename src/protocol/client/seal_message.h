#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Tells a publisher with PublishRequest::settled of a takeover. The publisher sends it back at once, which
/// permits a cut of the log, and before each later PublishRequest. No leader of `incarnation` before `term`
/// then acknowledges its units.
struct PublishSeal {
  static constexpr MessageType type = 39;
  Term term{};
  ChannelId incarnation = ChannelId::none;
};

}  // namespace tracksplit
