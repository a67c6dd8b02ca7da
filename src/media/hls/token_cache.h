#pragma once

#include <unordered_map>

#include "base/core/token_verdict.h"

namespace tracksplit {

/// Keeps the verdicts on valid tokens until the end of the current second, the resolution at which they
/// expire. A viewer repeats its token in 24 requests a second, and a check takes 5 us.
class TokenCache {
 public:
  /// Calls `check` unless `token` is known to be valid for `scope`, which names all else that it depends on.
  template <class Check>
  TokenVerdict check_token(std::string_view scope, std::string_view token, std::chrono::sys_seconds now,
                           Check check) {
    if (std::exchange(time_, now) != now) verdicts_.clear();
    const std::string key(token);
    if (const auto found = verdicts_.find(key); found != verdicts_.end() && found->second.first == scope)
      return found->second.second;
    TokenVerdict verdict = check();
    if (!verdict.refusal) verdicts_.insert_or_assign(key, std::pair(std::string(scope), verdict));
    return verdict;
  }

 private:
  std::chrono::sys_seconds time_;
  /// By token, with the scope.
  std::unordered_map<std::string, std::pair<std::string, TokenVerdict>> verdicts_;
};

}  // namespace tracksplit
