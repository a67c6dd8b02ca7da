#pragma once

#include <unordered_map>

#include "adapters/directory/service.h"

namespace tracksplit {

/// Keeps the verdicts on valid tokens until the end of the current second, the resolution at which they
/// expire. A viewer repeats its token in 24 requests a second, and a check takes 5 us.
class TokenCache {
 public:
  explicit TokenCache(TokenCheck check_token) : check_token_(std::move(check_token)) {}

  TokenVerdict check_token(std::string_view channel, std::string_view token, std::chrono::sys_seconds now) {
    if (std::exchange(time_, now) != now) verdicts_.clear();
    const std::string key(token);
    if (const auto found = verdicts_.find(key); found != verdicts_.end() && found->second.first == channel)
      return found->second.second;
    TokenVerdict verdict = check_token_(channel, token);
    if (!verdict.refusal) verdicts_.insert_or_assign(key, std::pair(std::string(channel), verdict));
    return verdict;
  }

 private:
  TokenCheck check_token_;
  std::chrono::sys_seconds time_;
  /// By token, with the channel.
  std::unordered_map<std::string, std::pair<std::string, TokenVerdict>> verdicts_;
};

}  // namespace tracksplit
