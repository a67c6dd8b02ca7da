#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Tells a publisher with PublishRequest::settled of a takeover, before that can cut the log. The publisher
/// sends it before each later PublishRequest, and no leader before `term` then acknowledges its units.
struct PublishSeal {
  static constexpr MessageType type = 39;
  Term term{};
};

}  // namespace tracksplit
