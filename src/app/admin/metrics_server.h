#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/http/http_server.h"
#include "base/net/status_query.h"
#include "base/net/tls.h"

namespace tracksplit {

/// Returns a node's status in the Prometheus text format: each of `counters` as tracksplit_<name>_total, and
/// each of `gauges` as tracksplit_<name>. A trailing "_count" is dropped or made plural, and microseconds
/// become seconds.
std::string format_metrics(const nlohmann::json& status);

/// Serves /metrics, /healthz and /readyz from the status that the node gives on its own peer port.
class MetricsServer {
 public:
  /// Uses HTTPS if `tls` is given. Throws std::system_error if `listen_address` cannot be bound.
  MetricsServer(EventLoop& loop, const std::string& listen_address, std::string peer_address,
                const std::optional<TlsFiles>& tls);

  std::string get_address() const { return server_.get_address(); }

 private:
  void handle_request(HttpServer::RequestId id, const HttpRequest& request);

  EventLoop& loop_;
  std::string peer_address_;
  HttpServer server_;
  std::map<HttpServer::RequestId, std::unique_ptr<StatusQuery>> queries_;
};

}  // namespace tracksplit
