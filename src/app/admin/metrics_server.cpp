#include "app/admin/metrics_server.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr Duration status_timeout = 2s;
constexpr size_t max_connection_count = 64;

std::string escape_label(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '\\' || character == '"' || character == '\n') escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

bool replace_suffix(std::string& name, std::string_view suffix, std::string_view replacement) {
  if (!name.ends_with(suffix)) return false;
  name.replace(name.size() - suffix.size(), suffix.size(), replacement);
  return true;
}

void append_metric(std::string& text, std::string_view labels, const std::string& key, const json& value,
                   std::string_view type) {
  if (!value.is_number() && !value.is_boolean()) return;
  double number = value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
  std::string name = "tracksplit_" + key;
  // Prometheus reserves "_count" for histograms, and uses base units.
  replace_suffix(name, "_byte_count", "_bytes");
  replace_suffix(name, "_count", "s");
  if (replace_suffix(name, "_us", "_seconds")) number /= 1e6;
  if (replace_suffix(name, "_ms", "_seconds")) number /= 1e3;
  if (type == "counter") name += "_total";
  text += fmt::format("# HELP {0} The status field {1}.\n# TYPE {0} {2}\n{0}{{{3}}} {4}\n", name, key, type,
                      labels, number);
}

HttpResponse make_response(const std::string& path, const StatusResult& result) {
  const json status = json::parse(result.json.value_or(""), nullptr, false);
  if (!status.is_object()) return HttpResponse::from_text(503, "no status: " + result.error + "\n");
  if (path == "metrics") {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
            .body = {Bytes::copy_from(format_metrics(status))}};
  }
  const bool is_ok = path == "healthz" || status.value("is_ready", false);
  return HttpResponse::from_text(is_ok ? 200 : 503, is_ok ? "ok\n" : "not ready\n");
}

}  // namespace

std::string format_metrics(const json& status) {
  const std::string labels = fmt::format(R"(node="{}",role="{}")", escape_label(status.value("name", "")),
                                         escape_label(status.value("role", "")));
  std::string text;
  const auto append_all = [&](const json& object, std::string_view type) {
    for (const auto& [key, value] : object.items()) append_metric(text, labels, key, value, type);
  };
  const json process = status.value("process", json::object());
  append_all({{"is_ready", status.value("is_ready", false)},
              {"item_count", status.value("item_count", json())},
              {"rss_bytes", process.value("rss_bytes", json())},
              {"descriptor_count", process.value("descriptor_count", json())}},
             "gauge");
  append_metric(text, labels, "cpu_us", process.value("cpu_us", json()), "counter");
  append_all(status.value("counters", json::object()), "counter");
  append_all(status.value("gauges", json::object()), "gauge");
  return text;
}

MetricsServer::MetricsServer(EventLoop& loop, const std::string& listen_address, std::string peer_address,
                             const std::optional<TlsFiles>& tls)
    : loop_(loop),
      peer_address_(std::move(peer_address)),
      server_(loop, listen_address,
              [this](auto id, const HttpRequest& request) { handle_request(id, request); },
              {.max_connection_count = max_connection_count,
               .tls = tls ? std::make_shared<TlsContext>(TlsUsage::server, *tls) : nullptr}) {}

void MetricsServer::handle_request(HttpServer::RequestId id, const HttpRequest& request) {
  const std::string path = request.path.size() == 1 ? request.path.front() : "";
  if (request.method != "GET" || (path != "metrics" && path != "healthz" && path != "readyz")) {
    return server_.send_response(
        id, HttpResponse::from_text(404, "expected GET /metrics, /healthz or /readyz\n"));
  }
  if (queries_.size() >= max_connection_count) {
    return server_.send_response(id, HttpResponse::from_text(503, "too many pending requests\n"));
  }
  queries_[id] =
      query_status(loop_, peer_address_, {}, status_timeout, [this, id, path](const StatusResult& result) {
        const auto finished_query = queries_.extract(id);
        server_.send_response(id, make_response(path, result));
      });
}

}  // namespace tracksplit
