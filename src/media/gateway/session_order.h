#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>

namespace tracksplit {

/// The sessions of one gateway in the order of their start. An encoder that reconnects waits for its earlier
/// sessions, because the cluster would accept those of one channel in any order.
class SessionOrder {
  using Sessions = std::multimap<std::string, std::function<bool()>>;

 public:
  /// Lists a session while it exists.
  class Entry {
   public:
    /// `is_blocking` returns whether later sessions of `channel` must wait.
    Entry(SessionOrder& order, const std::string& channel, std::function<bool()> is_blocking)
        : sessions_(order.sessions_), position_(sessions_.emplace(channel, std::move(is_blocking))) {}
    ~Entry() { sessions_.erase(position_); }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    bool is_blocked() const {
      return std::any_of(sessions_.lower_bound(position_->first), position_,
                         [](const auto& earlier) { return earlier.second(); });
    }

   private:
    Sessions& sessions_;
    Sessions::iterator position_;
  };

 private:
  Sessions sessions_;
};

}  // namespace tracksplit
