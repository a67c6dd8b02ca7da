#pragma once

#include <nlohmann/json.hpp>

#include "protocol/peer/cue_messages.h"

namespace tracksplit {

/// Parses the body of POST /v1/channels/{name}/metadata. `header_key` is the Idempotency-Key header, or
/// empty. Throws std::invalid_argument.
SubmitCue parse_cue_request(const std::string& channel, const nlohmann::json& body,
                            std::string_view header_key = "");
/// Returns the answer to `request`. `timestamp_us` is the message of the ingest's reply.
nlohmann::json describe_confirmed_cue(const SubmitCue& request, const std::string& timestamp_us);

}  // namespace tracksplit
