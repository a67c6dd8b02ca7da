#include "app/admin/metrics_server.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include "base/core/process_usage.h"

namespace tracksplit {
namespace {

using prometheus::MetricType;

constexpr size_t max_connection_count = 64;

bool replace_suffix(std::string& name, std::string_view suffix, std::string_view replacement) {
  if (!name.ends_with(suffix)) return false;
  name.replace(name.size() - suffix.size(), suffix.size(), replacement);
  return true;
}

prometheus::MetricFamily make_family(const std::string& key, double value, MetricType type) {
  std::string name = "tracksplit_" + key;
  // Prometheus reserves "_count" for histograms, and uses base units.
  replace_suffix(name, "_byte_count", "_bytes");
  replace_suffix(name, "_count", "s");
  if (replace_suffix(name, "_us", "_seconds")) value /= 1e6;
  if (replace_suffix(name, "_ms", "_seconds")) value /= 1e3;
  if (type == MetricType::Counter) name += "_total";
  return {name, "The status field " + key + ".", type, {{.counter = {value}, .gauge = {value}}}};
}

void add_channel_families(std::vector<prometheus::MetricFamily>& families, const StatusDocument& status) {
  std::map<std::string, prometheus::MetricFamily> by_key;
  for (const auto& [channel, gauges] : status.channel_gauges) {
    for (const auto& [key, value] : gauges.items()) {
      prometheus::MetricFamily family = make_family("channel_" + key, value.get<double>(), MetricType::Gauge);
      family.metric.front().label = {
          {"node", status.name}, {"role", get_role_name(status.role)}, {"channel", channel}};
      const auto [item, is_new] = by_key.try_emplace(key, family);
      if (!is_new) item->second.metric.push_back(std::move(family.metric.front()));
    }
  }
  for (auto& [key, family] : by_key) families.push_back(std::move(family));
}

}  // namespace

std::string format_metrics(const StatusDocument& status) {
  std::vector<prometheus::MetricFamily> families;
  const auto add_families = [&](const nlohmann::json& values, MetricType type) {
    for (const auto& [key, value] : values.items()) {
      if (value.is_number()) families.push_back(make_family(key, value.get<double>(), type));
    }
  };
  add_families({{"is_ready", status.is_ready ? 1 : 0}, {"item_count", status.item_count}}, MetricType::Gauge);
  add_families(status.counters, MetricType::Counter);
  add_families(status.gauges, MetricType::Gauge);
  for (const auto& [key, metric] : status.histograms) {
    families.push_back({"tracksplit_" + key + "_seconds",
                        "The distribution of " + key + ".",
                        MetricType::Histogram,
                        {metric}});
  }
  for (prometheus::MetricFamily& family : families)
    family.metric.front().label = {{"node", status.name}, {"role", get_role_name(status.role)}};
  add_channel_families(families, status);
  return prometheus::TextSerializer().Serialize(families);
}

MetricsServer::MetricsServer(EventLoop& loop, const std::string& listen_address,
                             const std::optional<TlsFiles>& tls, std::function<StatusDocument()> get_status)
    : get_status_(std::move(get_status)),
      server_(
          loop, listen_address,
          [this](auto id, const HttpRequest& request) { server_.send_response(id, make_response(request)); },
          {.max_connection_count = max_connection_count,
           .tls = tls ? std::make_shared<TlsContext>(TlsUsage::server, *tls) : nullptr}) {}

HttpResponse MetricsServer::make_response(const HttpRequest& request) const {
  const std::string path = request.path.size() == 1 && request.method == "GET" ? request.path.front() : "";
  if (path == "healthz" || path == "readyz") {
    const bool is_ok = path == "healthz" || get_status_().is_ready;
    return HttpResponse::from_text(is_ok ? 200 : 503, is_ok ? "ok\n" : "not ready\n");
  }
  if (path != "metrics") return HttpResponse::from_text(404, "expected GET /metrics, /healthz or /readyz\n");
  StatusDocument status = get_status_();
  const ProcessUsage usage = read_process_usage(getpid());
  status.counters["cpu_us"] = usage.cpu_time / 1us;
  status.gauges.update({{"rss_bytes", usage.rss_bytes}, {"descriptor_count", usage.descriptor_count}});
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = {Bytes::copy_from(format_metrics(status))}};
}

}  // namespace tracksplit
