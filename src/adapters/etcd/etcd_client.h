#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "base/core/time.h"
#include "base/net/tls.h"

namespace tracksplit {

/// A blocking client of one etcd member's JSON gateway. It keeps its connection between calls.
class EtcdClient {
 public:
  /// `address` is the "host:port" of the member's client port. With `tls`, the client presents that
  /// certificate, and the member must present one of the same authority.
  EtcdClient(const std::string& address, const std::optional<TlsFiles>& tls);
  ~EtcdClient();

  /// Posts `request` to `path`, such as "/v3/kv/range". Returns no value on a timeout or an error.
  std::optional<nlohmann::json> call(const std::string& path, const nlohmann::json& request,
                                     Duration timeout);
  /// Returns whether the member serves a linearizable read, which proves that its cluster has a quorum.
  bool check_quorum(Duration timeout);
  /// Why the last call failed.
  const std::string& get_last_error() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
