#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace tracksplit {

enum class TokenScope : uint8_t { publish, playback, admin };

/// Issues and checks tokens of the form "<expiry>.<signature>"; docs/security.md has the recipe, so that
/// other systems can issue them. Nothing is stored for a token, and any node with the key can check it.
class TokenSigner {
 public:
  using Time = std::chrono::sys_seconds;

  /// Throws std::invalid_argument if `key` is shorter than 32 bytes.
  explicit TokenSigner(std::string key);

  /// `channel` is empty for the admin scope. Without `expiry` the token lasts as long as the key.
  std::string issue_token(TokenScope scope, std::string_view channel, std::optional<Time> expiry) const;
  /// Returns the reason for a refusal, which never quotes the token, or nothing if the token is valid.
  std::optional<std::string> check_token(TokenScope scope, std::string_view channel, std::string_view token,
                                         Time now) const;

 private:
  std::string key_;
};

}  // namespace tracksplit
