#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Builds the request from the object ChannelCreation of openapi.json. Throws std::invalid_argument that
/// names an unknown or invalid key.
AdminRequest parse_channel_creation(const nlohmann::json& body);

}  // namespace tracksplit
