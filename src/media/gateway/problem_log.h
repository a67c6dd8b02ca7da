#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/core/time.h"

namespace tracksplit {

/// The latest problem of each channel's encoder, for `channel inspect`. Any thread may use it.
class ProblemLog {
 public:
  /// An empty `text` removes the problem.
  void set_problem(const std::string& channel, const std::string& text, Instant now) {
    const std::lock_guard lock(mutex_);
    problems_.erase(channel);
    if (!text.empty() && problems_.size() < max_channel_count) problems_[channel] = {text, now + lifetime};
  }
  void remove_expired_problems(Instant now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(problems_, [&](const auto& item) { return item.second.expiry <= now; });
  }
  std::string find_problem(const std::string& channel) const {
    const std::lock_guard lock(mutex_);
    return problems_.contains(channel) ? problems_.at(channel).text : "";
  }

 private:
  struct Problem {
    std::string text;
    Instant expiry;
  };
  static constexpr size_t max_channel_count = 4096;
  static constexpr Duration lifetime = 60s;

  mutable std::mutex mutex_;
  std::map<std::string, Problem> problems_;
};

}  // namespace tracksplit
