#pragma once

#include <chrono>

#include "base/core/token_verdict.h"

namespace tracksplit {

enum class TokenScope : uint8_t { publish, playback, admin };

/// The channel of a playback token for all channels, such as a CDN's.
inline constexpr std::string_view any_channel = "*";

struct TokenKey {
  std::string id;
  std::string secret;
};

/// Throws std::invalid_argument if the secret is shorter than 32 bytes.
void require_key_size(const TokenKey& key);

/// What a session token is valid for. HLS playlists carry one instead of the playback token of the request,
/// because that may be a CDN's.
struct SessionScope {
  std::string_view channel;
  ChannelId incarnation = ChannelId::none;
  /// Binds only the sessions of "<expiry>.<signature>" tokens, which a CDN may send in URLs.
  std::string_view client_host;
};

/// Returns a session token that expires and is revoked with the valid `token`, and does not reveal it.
std::string derive_session_token(std::string_view token, const SessionScope& scope);

/// Issues and checks the tokens of one scope: JWTs, and on input also "<expiry>.<signature>".
/// docs/operating/security.md specifies both, so that other systems can issue them. Nothing is stored for a
/// token. Thread-safe.
class TokenSigner {
 public:
  using Time = std::chrono::sys_seconds;

  /// The first key signs, and each verifies. Throws like require_key_size. Without keys, no token is valid.
  TokenSigner(TokenScope scope, std::vector<TokenKey> keys);

  /// `channel` is empty for the admin scope. Without `expiry` the token lasts as long as the key. Each call
  /// returns another token. Throws std::invalid_argument if an SRT stream id cannot hold a publish token.
  std::string issue_token(std::string_view channel, std::optional<Time> expiry = {},
                          const PublishGrant& grant = {}, const AdminGrant& admin_grant = {}) const;
  TokenVerdict check_token(std::string_view channel, std::string_view token, Time now) const;
  /// For a connection that presented `token` before its expiry, and is still open. Returns what check_token
  /// accepts in its place for a few minutes, with the same verdict: the token itself unless it has expired.
  /// The result must not reach the token's holder.
  std::string renew_token(std::string_view channel, std::string_view token, Time now) const;
  /// Returns the verdict on the token from which `session_token` was derived.
  TokenVerdict check_session_token(const SessionScope& scope, std::string_view session_token, Time now) const;

  /// Returns the text after the last dot of the token that starts with `content`, or nothing if that is
  /// malformed or names no key. The result is as secret as the token.
  std::optional<std::string> compute_signature(std::string_view channel, std::string_view content) const;

 private:
  TokenVerdict evaluate_token(std::string_view channel, std::string_view token, Time now,
                              bool ignores_expiry) const;

  TokenScope scope_;
  std::vector<TokenKey> keys_;
};

/// Returns the id under which `text`, a token, a token id or a key id, is revoked. Throws
/// std::invalid_argument if it is none of these.
std::string get_revocation_id(std::string_view text);

}  // namespace tracksplit
