#pragma once

#include "adapters/status/status_document.h"
#include "base/http/http_server.h"
#include "base/net/tls.h"

namespace tracksplit {

/// Returns `status` in the Prometheus text format: each counter as tracksplit_<key>_total, each gauge as
/// tracksplit_<key>, and each histogram as tracksplit_<key>_seconds. A trailing "_count" becomes a plural,
/// and durations become seconds.
std::string format_metrics(const StatusDocument& status);

/// Serves /metrics, /healthz and /readyz on the role's own event loop, so that an answer proves that it runs.
class MetricsServer {
 public:
  /// Uses HTTPS if `tls` is given. Throws std::system_error if `listen_address` cannot be bound.
  MetricsServer(EventLoop& loop, const std::string& listen_address, const std::optional<TlsFiles>& tls,
                std::function<StatusDocument()> get_status);

 private:
  HttpResponse make_response(const HttpRequest& request) const;

  std::function<StatusDocument()> get_status_;
  HttpServer server_;
};

}  // namespace tracksplit
