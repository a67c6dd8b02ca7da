#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "base/core/time.h"
#include "base/net/tls.h"

namespace tracksplit {

inline constexpr size_t max_etcd_operation_count = 1024;

struct EtcdEndpoint {
  /// The "host:port" of a member's client port.
  std::string address;
  /// Empty paths stand for the system's authorities, and for no client certificate.
  std::optional<TlsFiles> tls;
  /// The member's certificate must be valid for the host of `address`.
  bool verifies_host = false;
  /// Empty if etcd has no authentication.
  std::string user;
  std::string password;
  /// The first segment of every key.
  std::string key_namespace = "tracksplit";
};

/// A request has failed or timed out. It may still take effect.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A blocking client of one etcd member's JSON gateway. It keeps its connection between requests.
class EtcdClient {
 public:
  explicit EtcdClient(const EtcdEndpoint& endpoint);
  ~EtcdClient();

  /// Posts `request` to `path`, such as "/v3/kv/range". Throws EtcdError.
  nlohmann::json send_request(const std::string& path, const nlohmann::json& request, Duration timeout);
  /// Posts `request` on the connection of the previous request, and passes each message of the endless
  /// response to `on_message`. Throws EtcdError when the response ends, or is silent for `timeout`.
  [[noreturn]] void follow_stream(const std::string& path, const nlohmann::json& request, Duration timeout,
                                  const std::function<void(const nlohmann::json&)>& on_message);
  /// Makes the current request and all later ones fail. Any thread may call it.
  void cancel_requests();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

/// `text` contains the version of the etcd at `source`. Throws std::invalid_argument if that is too old.
void require_supported_etcd(const std::string& source, const std::string& text);

}  // namespace tracksplit
