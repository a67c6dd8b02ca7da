#include "app/admin/token_request.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_channel_size = 128;

uint32_t read_positive_integer(const json& value) {
  if (!value.is_number_unsigned() || value == 0 || value > UINT32_MAX)
    throw std::invalid_argument(fmt::format("expected an integer from 1 to {}", UINT32_MAX));
  return value.get<uint32_t>();
}

// The other settings of a grant are left out: they belong to the show, whose permission the caller may lack.
void read_key(const std::string& key, const json& value, TokenRequest& request) {
  if (key == "scope") {
    if (value != "publish" && value != "playback")
      throw std::invalid_argument("expected publish or playback");
    request.scope = value == "publish" ? TokenScope::publish : TokenScope::playback;
  } else if (key == "channel") {
    request.channel = value.is_string() ? value.get<std::string>() : "";
    if (request.channel.empty() || request.channel.size() > max_channel_size)
      throw std::invalid_argument(fmt::format("expected a name of 1 to {} bytes", max_channel_size));
  } else if (key == "expires_in_s") {
    request.lifetime = std::chrono::seconds(read_positive_integer(value));
  } else if (key == "max_video_kbps") {
    request.grant.max_kbps.video = read_positive_integer(value);
  } else if (key == "max_audio_kbps") {
    request.grant.max_kbps.audio = read_positive_integer(value);
  } else {
    throw std::invalid_argument("unknown key");
  }
}

}  // namespace

TokenRequest parse_token_request(const json& body) {
  if (!body.is_object()) throw std::invalid_argument("the body is not a JSON object");
  TokenRequest request;
  for (const auto& [key, value] : body.items()) {
    try {
      read_key(key, value, request);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{:?}: {}", key, error.what()));
    }
  }
  if (!body.contains("scope") || !body.contains("channel"))
    throw std::invalid_argument(R"("scope" and "channel" are required)");
  if (request.scope == TokenScope::publish && request.channel == any_channel)
    throw std::invalid_argument("only a playback token can be valid for all channels");
  if (request.scope != TokenScope::publish && request.grant != PublishGrant{})
    throw std::invalid_argument("only a publish token has bitrate limits");
  return request;
}

json issue_token(const Credentials& credentials, const TokenRequest& request) {
  // An edge does not accept the publish keys, unless it was given them.
  const std::vector<std::string> key_ids = credentials.list_key_ids(request.scope);
  if (key_ids.empty()) {
    throw std::runtime_error(
        "this coordinator has no key for tokens of this scope; see 'tracksplit credentials --api-keys'");
  }
  const auto expiry =
      std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()) + request.lifetime;
  const std::string token = credentials.load_token_signer(request.scope, key_ids.front())
                                .issue_token(request.channel, expiry, request.grant);
  return {{"token", token},
          {"id", get_revocation_id(token)},
          {"expires_at",
           absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(expiry.time_since_epoch().count()),
                            absl::UTCTimeZone())}};
}

}  // namespace tracksplit
