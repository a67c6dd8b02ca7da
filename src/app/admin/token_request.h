#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/security/credentials.h"

namespace tracksplit {

struct TokenRequest {
  TokenScope scope = TokenScope::publish;
  std::string channel;
  std::chrono::seconds lifetime = 24h;
  PublishGrant grant;
};

/// Reads the object TokenRequest of openapi.json. Throws std::invalid_argument that names the key.
TokenRequest parse_token_request(const nlohmann::json& body);
/// Returns the object Token of openapi.json. Throws std::runtime_error if `credentials` have no suitable key.
nlohmann::json issue_token(const Credentials& credentials, const TokenRequest& request);

}  // namespace tracksplit
