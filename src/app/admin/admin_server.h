#pragma once

#include <memory>
#include <vector>

#include "adapters/directory/service.h"
#include "adapters/object_store/store_config.h"
#include "base/net/tls.h"

namespace tracksplit {

struct AdminServerOptions {
  std::string node_name;
  std::string listen_address;
  std::vector<std::string> coordinator_addresses;
  /// Enables HTTPS, and TLS to the peer ports.
  std::optional<TlsFiles> tls;
  /// Checks the bearer token of each API request. Null allows everyone.
  TokenCheck check_token;
  /// Has the keys with which the API issues tokens, if any.
  std::string credentials_directory;
  /// From which it cuts clips.
  StoreConfigs stores;
};

/// Serves the API of openapi.json and the dashboard from a thread of its own. It forwards to whichever
/// coordinator is active, so the admin address of any coordinator works.
class AdminServer {
 public:
  /// Throws std::system_error if the address cannot be bound.
  explicit AdminServer(AdminServerOptions options);
  ~AdminServer();

  const std::string& get_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
