#include "base/net/tls_session_cache.h"

#include <openssl/ssl.h>

#include <algorithm>

namespace tracksplit {
namespace {

constexpr size_t max_session_count = 4096;

/// OpenSSL modifies the session of a connection, and invalidates it unless the connection is shut down.
TlsSessionCache::SessionPointer copy_session(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

}  // namespace

void TlsSessionCache::add_session(const std::string& address, const SSL_SESSION* session,
                                  std::time_t check_time) {
  Entry entry{copy_session(session), check_time};
  if (entry.session == nullptr) return;
  const std::lock_guard lock(mutex_);
  entries_.insert_or_assign(address, std::move(entry));
  if (entries_.size() <= max_session_count) return;
  entries_.erase(
      std::ranges::min_element(entries_, {}, [](const auto& item) { return item.second.check_time; }));
}

TlsSessionCache::SessionPointer TlsSessionCache::find_session(const std::string& address) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(address);
  if (found == entries_.end() ||
      std::time(nullptr) - found->second.check_time >= tls_resumption_lifetime.count())
    return nullptr;
  return copy_session(found->second.session.get());
}

}  // namespace tracksplit
