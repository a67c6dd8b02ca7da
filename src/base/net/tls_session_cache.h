#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

struct ssl_session_st;

namespace tracksplit {

/// A session can be resumed for this long after the full handshake that checked its certificates.
inline constexpr std::chrono::seconds tls_resumption_lifetime = std::chrono::hours(12);

/// The sessions that a client can resume, by the address that it dialed. Any thread may call it.
class TlsSessionCache {
 public:
  using SessionPointer = std::shared_ptr<ssl_session_st>;

  /// Stores a copy of `session`, whose certificates were checked at `check_time`.
  void add_session(const std::string& address, const ssl_session_st* session, std::time_t check_time);
  /// Returns a copy, or null.
  SessionPointer find_session(const std::string& address) const;

 private:
  struct Entry {
    SessionPointer session;
    std::time_t check_time;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tracksplit
