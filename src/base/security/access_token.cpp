#include "base/security/access_token.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <charconv>
#include <jwt/jwt.hpp>

#include "base/core/check.h"
#include "base/core/token_id.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t min_key_size = 32;
constexpr size_t max_token_size = 2048;
constexpr size_t max_srt_stream_id_size = 512;
constexpr size_t hexadecimal_signature_size = 64;
constexpr size_t base64_signature_size = 43;
/// Any Unix time in milliseconds since 2001 is larger, and any in seconds is smaller.
constexpr double max_time_s = 1e12;
/// How far an issuer's clock may be ahead.
constexpr double max_clock_skew_s = 60;
/// A renewed token is "<token>~<expiry>.<signature>". No token contains the separator.
constexpr char renewal_separator = '~';
/// Exceeds the clock skew between ingests.
constexpr std::chrono::seconds renewal_lifetime = 5min;
constexpr const char* own_audience = "tracksplit";
constexpr std::string_view scope_names[] = {"publish", "playback", "admin"};
constexpr std::string_view token_characters =
    "-._0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// "<expiry>.<signature>", or "<header>.<claims>.<signature>".
struct TokenParts {
  std::string_view content;
  std::string_view signature;

  bool is_jwt() const { return content.find('.') != std::string_view::npos; }
};

bool is_token_text(std::string_view text) {
  return text.size() <= max_token_size && text.find_first_not_of(token_characters) == std::string_view::npos;
}

std::optional<TokenParts> split_token(std::string_view token) {
  const size_t dot_index = token.rfind('.');
  if (!is_token_text(token) || dot_index == std::string_view::npos) return std::nullopt;
  const TokenParts parts{token.substr(0, dot_index), token.substr(dot_index + 1)};
  if (parts.signature.size() != (parts.is_jwt() ? base64_signature_size : hexadecimal_signature_size))
    return std::nullopt;
  return parts;
}

/// Each token has one spelling, because its signature is compared as text.
std::string compute_token_id(std::string_view token) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, "")).substr(0, token_id_size);
}

/// Returns the HMAC in the encoding that the signature of `parts` has.
std::string sign_message(const TokenParts& parts, std::string_view secret, std::string_view message) {
  const auto [digest, error] = jwt::HMACSign<jwt::algo::HS256>::sign(secret, message);
  TRACKSPLIT_CHECK(!error);
  if (!parts.is_jwt()) return absl::BytesToHexString(digest);
  std::string signature = jwt::base64_encode(digest.data(), digest.size());
  signature.resize(jwt::base64_uri_encode(signature.data(), signature.size()));
  return signature;
}

std::string sign_content(const TokenParts& parts, TokenScope scope, std::string_view channel,
                         const TokenKey& key) {
  if (parts.is_jwt()) return sign_message(parts, key.secret, parts.content);
  return sign_message(parts, key.secret,
                      fmt::format("{}:{}:{}", scope_names[to_integer(scope)], parts.content, channel));
}

std::string sign_session(const TokenParts& token, const SessionScope& scope) {
  return sign_message(token, token.signature,
                      fmt::format("{}/{}/{}", to_integer(scope.incarnation),
                                  token.is_jwt() ? "" : scope.client_host, scope.channel));
}

std::string sign_renewal(std::string_view token, std::string_view expiry, const TokenKey& key) {
  return sign_message({}, key.secret, fmt::format("renewal:{}:{}", expiry, token));
}

bool has_signature(const TokenParts& parts, std::string_view expected) {
  return CRYPTO_memcmp(parts.signature.data(), expected.data(), expected.size()) == 0;
}

json decode_json(std::string_view text) {
  return json::parse(jwt::base64_uri_decode(text.data(), text.size()), nullptr, false);
}

json decode_header(const TokenParts& parts) {
  return decode_json(parts.content.substr(0, parts.content.find('.')));
}

json decode_claims(const TokenParts& parts) {
  return decode_json(parts.content.substr(parts.content.find('.') + 1));
}

/// Throws std::invalid_argument that names the claim.
template <class Value>
Value read_claim(const json& claims, const char* name, Value default_value = {}) {
  const auto claim = claims.find(name);
  if (claim == claims.end()) return default_value;
  try {
    // The round trip refuses numbers that the type cannot hold.
    if (auto value = claim->get<Value>(); json(value) == *claim) return value;
  } catch (const json::exception&) {
  }
  throw std::invalid_argument(fmt::format("has a claim {:?} of the wrong type or range", name));
}

/// Serializers write null for an unset field. "exp" keeps it, because JavaScript also does so for NaN, which
/// must not yield a token that never expires.
json remove_null_members(const json& object) {
  json result = json::object();
  for (const auto& [name, value] : object.items()) {
    if (!value.is_null() || name == "exp") result[name] = value;
  }
  return result;
}

/// Throws std::invalid_argument.
void check_lifetime(double start_s, double expiry_s, int64_t now_s) {
  if (start_s > max_time_s || expiry_s > max_time_s)
    throw std::invalid_argument("has a time in milliseconds; expected Unix seconds");
  if (expiry_s <= now_s) throw std::invalid_argument("has expired");
  if (start_s > now_s + max_clock_skew_s) throw std::invalid_argument("is not valid yet");
}

/// RFC 7519, section 4.1.3.
bool is_for_own_audience(const json& claims) {
  const json audience = claims.value("aud", json(own_audience));
  return audience == own_audience ||
         (audience.is_array() && std::find(audience.begin(), audience.end(), own_audience) != audience.end());
}

PublishGrant read_grant(const json& claims) {
  return {.settings = {read_claim<std::string>(claims, "pipeline"),
                       read_claim<std::vector<std::string>>(claims, "languages"),
                       read_claim<uint32_t>(claims, "playout_delay_ms") * 1ms},
          .max_kbps = {read_claim<uint32_t>(claims, "max_video_kbps"),
                       read_claim<uint32_t>(claims, "max_audio_kbps")},
          .is_unrestricted = read_claim<bool>(claims, "unrestricted")};
}

AdminGrant read_admin_grant(const json& claims) {
  AdminGrant grant{read_claim<std::vector<std::string>>(claims, "permissions"),
                   read_claim<std::string>(claims, "prefix")};
  // An issuer that finds nothing to allow must not allow everything.
  if (claims.contains("permissions") && grant.permissions.empty())
    throw std::invalid_argument("has an empty claim \"permissions\"");
  return grant;
}

template <class Value>
void write_claim(jwt::jwt_object& token, const char* name, const Value& value) {
  if (value != Value{}) token.add_claim(name, json(value));
}

}  // namespace

void require_key_size(const TokenKey& key) {
  if (key.secret.size() >= min_key_size) return;
  throw std::invalid_argument(fmt::format("the token key {:?} has {} bytes; at least {} are required", key.id,
                                          key.secret.size(), min_key_size));
}

TokenSigner::TokenSigner(TokenScope scope, std::vector<TokenKey> keys)
    : scope_(scope), keys_(std::move(keys)) {
  std::ranges::for_each(keys_, require_key_size);
}

std::string TokenSigner::issue_token(std::string_view channel, std::optional<Time> expiry,
                                     const PublishGrant& grant, const AdminGrant& admin_grant) const {
  uint64_t serial = 0;
  TRACKSPLIT_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof(serial)) == 1);
  jwt::jwt_object token{jwt::params::algorithm(jwt::algorithm::HS256),
                        jwt::params::secret(keys_.at(0).secret)};
  token.header().add_header("kid", keys_[0].id);
  write_claim(token, "scope", scope_names[to_integer(scope_)]);
  write_claim(token, "sub", channel);
  write_claim(token, "jti", fmt::format("{:016x}", serial));
  write_claim(token, "exp", expiry.value_or(Time()).time_since_epoch().count());
  write_claim(token, "pipeline", grant.settings.pipeline);
  write_claim(token, "languages", grant.settings.languages);
  write_claim(token, "playout_delay_ms", grant.settings.playout_delay / 1ms);
  write_claim(token, "max_video_kbps", grant.max_kbps.video);
  write_claim(token, "max_audio_kbps", grant.max_kbps.audio);
  write_claim(token, "unrestricted", grant.is_unrestricted);
  write_claim(token, "permissions", admin_grant.permissions);
  write_claim(token, "prefix", admin_grant.prefix);
  std::string text = token.signature();
  if (const size_t size = fmt::formatted_size("{}?token={}", channel, text);
      scope_ == TokenScope::publish && size > max_srt_stream_id_size) {
    throw std::invalid_argument(fmt::format(
        "CHANNEL?token=TOKEN would have {} bytes, but an SRT stream id holds {}: shorten the channel "
        "name or the grant",
        size, max_srt_stream_id_size));
  }
  return text;
}

TokenVerdict TokenSigner::check_token(std::string_view channel, std::string_view token, Time now) const {
  const size_t separator_index = token.find(renewal_separator);
  if (separator_index == std::string_view::npos) return evaluate_token(channel, token, now, false);
  const std::string_view original = token.substr(0, separator_index);
  const std::optional<TokenParts> renewal = split_token(token.substr(separator_index + 1));
  int64_t expiry_s = 0;
  if (renewal && !renewal->is_jwt())
    std::from_chars(renewal->content.begin(), renewal->content.end(), expiry_s);
  if (expiry_s > now.time_since_epoch().count()) {
    TokenVerdict verdict = evaluate_token(channel, original, now, true);
    const auto key = std::ranges::find(keys_, verdict.key_id, &TokenKey::id);
    if (key != keys_.end() && has_signature(*renewal, sign_renewal(original, renewal->content, *key)))
      return verdict;
  }
  return evaluate_token(channel, token, now, false);
}

std::string TokenSigner::renew_token(std::string_view channel, std::string_view token, Time now) const {
  const bool is_expiring =
      evaluate_token(channel, token, now + renewal_lifetime / 5, false).refusal.has_value();
  const auto key = std::ranges::find(keys_, evaluate_token(channel, token, now, true).key_id, &TokenKey::id);
  if (!is_expiring || key == keys_.end()) return std::string(token);
  const std::string expiry = std::to_string((now + renewal_lifetime).time_since_epoch().count());
  return fmt::format("{}{}{}.{}", token, renewal_separator, expiry, sign_renewal(token, expiry, *key));
}

TokenVerdict TokenSigner::evaluate_token(std::string_view channel, std::string_view token, Time now,
                                         bool ignores_expiry) const {
  const std::string_view scope_name = scope_names[to_integer(scope_)];
  const auto refuse_token = [&](std::string_view problem) {
    return TokenVerdict{.refusal = fmt::format("the {} token {}", scope_name, problem)};
  };
  const char* const mismatch = scope_ == TokenScope::admin ? "is not valid" : "is not valid for this channel";
  if (token.empty()) return refuse_token("is missing");
  const std::optional<TokenParts> parts = split_token(token);
  if (!parts) return refuse_token(mismatch);
  // jwt::decode is unsafe for untrusted input: it parses before it verifies, aborts on an unknown algorithm,
  // and compares signatures in variable time.
  const auto key = std::ranges::find_if(keys_, [&](const TokenKey& candidate) {
    return has_signature(*parts, sign_content(*parts, scope_, channel, candidate));
  });
  if (key == keys_.end()) return refuse_token(mismatch);

  TokenVerdict verdict{.token_id = compute_token_id(token), .key_id = key->id};
  const int64_t now_s = now.time_since_epoch().count();
  try {
    if (!parts->is_jwt()) {
      int64_t expiry_s = 0;
      const auto result = std::from_chars(parts->content.begin(), parts->content.end(), expiry_s);
      if (result.ec != std::errc() || result.ptr != parts->content.end()) return refuse_token(mismatch);
      check_lifetime(0, expiry_s == 0 || ignores_expiry ? max_time_s : expiry_s, now_s);
      return verdict;
    }
    const json header = remove_null_members(decode_header(*parts));
    const json claims = remove_null_members(decode_claims(*parts));
    const auto subject = read_claim<std::string>(claims, "sub");
    if (read_claim(header, "kid", key->id) != key->id)
      return refuse_token(fmt::format("has another kid than {:?}, the key that signed it", key->id));
    if (read_claim<std::string>(claims, "scope") != scope_name ||
        (subject != channel && (scope_ != TokenScope::playback || subject != any_channel)))
      return refuse_token(mismatch);
    if (header.contains("crit")) return refuse_token("has a crit header, but no extension is supported");
    if (!is_for_own_audience(claims))
      return refuse_token(fmt::format("has an aud claim without {:?}", std::string_view(own_audience)));
    check_lifetime(read_claim<double>(claims, "nbf"),
                   ignores_expiry ? max_time_s : read_claim(claims, "exp", max_time_s), now_s);
    verdict.is_for_all_channels = subject == any_channel;
    verdict.grant = read_grant(claims);
    if (scope_ == TokenScope::admin) verdict.admin_grant = read_admin_grant(claims);
    return verdict;
  } catch (const std::invalid_argument& error) {
    return refuse_token(error.what());
  }
}

std::string derive_session_token(std::string_view token, const SessionScope& scope) {
  const TokenParts parts = split_token(token).value_or(TokenParts{.signature = token});
  return fmt::format("{}.{}", parts.content, sign_session(parts, scope));
}

TokenVerdict TokenSigner::check_session_token(const SessionScope& scope, std::string_view session_token,
                                              Time now) const {
  if (const std::optional<TokenParts> session = split_token(session_token)) {
    for (const TokenKey& key : keys_) {
      const std::string signature = sign_content(*session, scope_, scope.channel, key);
      if (has_signature(*session, sign_session({session->content, signature}, scope)))
        return check_token(scope.channel, fmt::format("{}.{}", session->content, signature), now);
    }
  }
  return {.refusal = "the session token is not valid for this broadcast and client; load index.m3u8 again"};
}

std::optional<std::string> TokenSigner::compute_signature(std::string_view channel,
                                                          std::string_view content) const {
  if (!is_token_text(content)) return std::nullopt;
  const TokenParts parts{content};
  const json header = parts.is_jwt() ? remove_null_members(decode_header(parts)) : json();
  const auto key = std::ranges::find_if(keys_, [&](const TokenKey& candidate) {
    return !header.contains("kid") || header["kid"] == candidate.id;
  });
  return key == keys_.end() ? std::nullopt : std::optional(sign_content(parts, scope_, channel, *key));
}

std::string get_revocation_id(std::string_view text) {
  if (split_token(text)) return compute_token_id(text);
  const std::string_view key_name = text.substr(0, text.find('-'));
  const bool is_key_id = (key_name == "token" || key_name == "playback" || key_name == "admin") &&
                         is_token_text(text) && !text.ends_with(".key");
  if (!is_key_id && !is_token_id(text))
    throw std::invalid_argument("expected a whole token, a token id, or a key id such as token-shop");
  return std::string(text);
}

}  // namespace tracksplit
