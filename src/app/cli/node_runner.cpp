#include "app/cli/node_runner.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "app/admin/metrics_server.h"
#include "app/cli/address_flags.h"
#include "app/cli/data_directory.h"
#include "app/cli/directory_cache_files.h"
#include "app/cli/join_diagnosis.h"
#include "app/cli/node_group.h"
#include "app/cli/node_security.h"
#include "base/core/logging.h"
#include "base/net/event_loop.h"
#include "base/net/socket.h"
#include "base/process/steal_meter.h"
#include "base/security/credentials.h"
#include "protocol/peer/frame_time_messages.h"

namespace tracksplit {
namespace {

/// Without an advertised host, other machines would dial the wildcard address and reach themselves.
void require_advertised_host(const NodeOptions& node) {
  const std::string resolved = format_address(resolve_address(node.listen_address));
  if (node.advertised_host.empty() && (resolved.starts_with("0.0.0.0:") || resolved.starts_with("[::]:"))) {
    throw std::runtime_error(fmt::format("--listen {} needs --advertise-host, the host that other nodes dial",
                                         node.listen_address));
  }
}

std::string validate_host(const std::string& host) {
  const bool has_port = host.find(':') != std::string::npos && host.find(':') == host.rfind(':');
  return host.empty() || (!has_port && validate_address(host + ":0").empty())
             ? std::string()
             : fmt::format("expected a host without a port, not {:?}", host);
}

std::vector<std::string> list_base_urls(const NodeFlags& flags, const EventLoop& loop) {
  const char* http_scheme = loop.get_options().client_port_tls ? "https" : "http";
  std::vector<std::string> urls;
  for (const auto& [flag, scheme] : {std::pair("--rtmp-listen", "rtmp"),
                                     {"--rtmps-listen", "rtmps"},
                                     {"--srt-listen", "srt"},
                                     {"--whip-listen", http_scheme},
                                     {"--http-listen", http_scheme}}) {
    if (const auto address = flags.listen_addresses.find(flag); address != flags.listen_addresses.end())
      urls.push_back(fmt::format("{}://{}", scheme, flags.node.get_public_address(address->second)));
  }
  return urls;
}

void report_frame_times(DirectoryClient& directory, const EventLoop& loop) {
  // The leader's samples cover the time at a processor.
  if (directory.get_self().role == Role::video_processor) return;
  const Instant now = loop.read_clocks().monotonic_time;
  ReportFrameTimes report{.send_time = now.time_since_epoch(), .late_frames = take_late_frames()};
  for (const FrameSample& sample : take_new_frame_samples())
    report.samples.push_back({sample.point, sample.channel, sample.timestamp, now - sample.time});
  if (!report.samples.empty() || !report.late_frames.empty()) directory.send_frame_times(report);
}

}  // namespace

std::string validate_identifier(const std::string& value) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_.").find(character) != std::string_view::npos;
  };
  return !value.empty() && value.size() <= 64 && std::ranges::all_of(value, is_allowed)
             ? ""
             : "expected 1 to 64 letters, digits, '-', '_' or '.'";
}

void add_node_flags(CLI::App& command, NodeFlags& flags) {
  flags.node.zone = "default";
  command.add_option("--name", flags.node.name, "Unique name of this node")
      ->required()
      ->check(validate_identifier);
  command.add_option("--zone", flags.node.zone, "Failure zone")
      ->capture_default_str()
      ->check(validate_identifier);
  command.add_option("--listen", flags.node.listen_address, "HOST:PORT for other nodes")
      ->capture_default_str();
  command
      .add_option("--advertise-host", flags.node.advertised_host,
                  "Host that others dial, if not the bound one")
      ->check(validate_host);
  if (command.get_name() == "ingest" || command.get_name() == "edge") {
    command
        .add_option("--public-host", flags.node.public_host,
                    "Host that clients dial, if not the advertised one; it must reach only this node")
        ->check(validate_host);
  }
  command.add_option("--metrics-listen", flags.metrics_listen_address,
                     "HOST:PORT for /metrics, /healthz and /readyz");
  command.add_option("--data-directory", flags.data_directory, "Created if missing; one for each node")
      ->required();
  add_address_list_option(command, "--coordinators", flags.coordinators,
                          "The --listen addresses of all coordinators")
      ->required();
  command.add_option("--config", flags.config_path, "TOML configuration file");
  CLI::Option* credentials =
      command
          .add_option("--credentials", flags.credentials_directory,
                      "Directory from 'tracksplit credentials'; enables TLS and tokens")
          ->envname("TRACKSPLIT_CREDENTIALS");
  command
      .add_flag("--insecure", flags.is_insecure,
                "Listen beyond loopback without authentication or encryption")
      ->excludes(credentials);
  command
      .add_option("--hide", flags.hidden_paths,
                  "With --credentials: a further path that stage programs and decoders cannot read")
      ->envname("TRACKSPLIT_HIDE");
  command.add_option("--log-format", flags.log_format, "Format of the log on standard error")
      ->capture_default_str()
      ->check(CLI::IsMember({"text", "json"}));
  command.add_option("--log-level", flags.log_level, "Least severe level to log")
      ->capture_default_str()
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  command.parse_complete_callback([&command, &flags] {
    for (const CLI::Option* option : command.get_options()) {
      const std::string flag = option->get_name();
      if (!flag.ends_with("listen") || option->empty() || option->as<std::string>().empty()) continue;
      const std::string& address = flags.listen_addresses[flag] = option->as<std::string>();
      if (const std::string error = validate_address(address); !error.empty())
        throw CLI::ValidationError(flag, error);
    }
  });
}

class NodeRunner::Impl {
 public:
  Impl(const NodeFlags& node_flags, Role role)
      : flags(node_flags),
        config(flags.config_path.empty() ? read_config(ConfigTable::parse_text("", ""))
                                         : read_config(ConfigTable::parse_file(flags.config_path))),
        data_directory(flags.data_directory, flags.node.name, role),
        // A new merger stores its cluster id before any entry of that cluster. It serves nothing yet.
        cache_files(data_directory, /*must_sync_first_cache=*/role == Role::merger),
        loop(make_loop_options(flags, config, role)) {
    flags.node.check_token = make_token_check(flags, config, role);
    certificate_expiry = find_certificate_expiry(flags, config, role);
    tls_files = find_node_tls_files(flags, role);
    hide_secrets(flags, config, role);
  }

  NodeFlags flags;
  const Config config;
  DataDirectory data_directory;
  DirectoryCacheFiles cache_files;
  EventLoop loop;
  std::optional<DirectoryClient> directory;
  std::optional<TlsFiles> tls_files;
  /// Set while the role runs.
  std::function<void()> start_drain;
  decltype(DirectoryClientOptions::check_stage) check_stage;
  bool is_lost = false;
  /// Of the certificates that were loaded, which a renewed file does not change.
  std::optional<int64_t> certificate_expiry;
};

void configure_node_logging(const NodeFlags& flags) {
  configure_logging(flags.node.name, flags.log_level,
                    flags.log_format == "json" ? LogFormat::json : LogFormat::text);
}

NodeRunner::NodeRunner(const NodeFlags& flags, Role role) {
  if (flags.group == nullptr) configure_node_logging(flags);
  require_secure_listeners(flags);
  require_advertised_host(flags.node);
  impl_ = std::make_unique<Impl>(flags, role);
  spdlog::info("starting: version={} name={} node_id={}", TRACKSPLIT_VERSION, flags.node.name,
               to_integer(get_node_id()));
}

NodeRunner::~NodeRunner() = default;

const Config& NodeRunner::get_config() const { return impl_->config; }
const NodeOptions& NodeRunner::get_node_options() const { return impl_->flags.node; }
NodeId NodeRunner::get_node_id() const { return impl_->data_directory.get_node_id(); }
const std::filesystem::path& NodeRunner::get_data_directory() const {
  return impl_->data_directory.get_path();
}
EventLoop& NodeRunner::get_loop() { return impl_->loop; }

std::optional<TlsFiles> NodeRunner::get_tls_files() const { return impl_->tls_files; }

void NodeRunner::set_stage_checker(decltype(DirectoryClientOptions::check_stage) check_stage) {
  impl_->check_stage = std::move(check_stage);
}

DirectoryClient& NodeRunner::get_directory() {
  if (impl_->directory) return *impl_->directory;
  return impl_->directory.emplace(
      impl_->loop,
      DirectoryClientOptions{
          .self_id = get_node_id(),
          .coordinator_addresses = impl_->flags.coordinators,
          .cache = impl_->cache_files.load_cache(),
          .store_cache = [this](const Bytes& cache) { impl_->cache_files.store_cache(cache); },
          .copies = impl_->cache_files.load_copies(),
          .store_copies = std::bind_front(&DirectoryCacheFiles::store_copies, &impl_->cache_files),
          .on_drain_request = [this] { impl_->start_drain(); },
          .on_lost =
              [this] {
                impl_->is_lost = true;
                impl_->loop.stop();
              },
          .base_urls = list_base_urls(impl_->flags, impl_->loop),
          .check_stage = impl_->check_stage,
          .measure_stolen_share = [meter = StealMeter()]() mutable { return meter.measure_share(); }});
}

void NodeRunner::run(Service& service) {
  EventLoop& loop = impl_->loop;
  bool is_draining = false;
  impl_->start_drain = [&] {
    if (std::exchange(is_draining, true)) return;
    spdlog::info("draining; SIGTERM now stops at once");
    service.start_drain([this] {
      if (impl_->directory) impl_->directory->announce_drain_end();
      impl_->loop.stop();
    });
  };
  const auto handle_signal = [&](int signal_number) {
    signal_number == SIGINT || is_draining ? loop.stop() : impl_->start_drain();
  };
  NodeGroup* group = impl_->flags.group;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    if (group == nullptr) loop.on_signal(signal_number, std::bind_front(handle_signal, signal_number));
  }
  std::optional<MetricsServer> metrics;
  if (const NodeFlags& flags = impl_->flags; !flags.metrics_listen_address.empty()) {
    metrics.emplace(loop, flags.metrics_listen_address, get_tls_files(), [&] {
      StatusDocument status = service.get_status();
      if (impl_->certificate_expiry)
        status.gauges["certificate_expiry_timestamp_seconds"] = *impl_->certificate_expiry;
      return status;
    });
  }
  const JoinDiagnosis join_diagnosis(loop, impl_->directory ? &*impl_->directory : nullptr,
                                     impl_->flags.coordinators);
  const PeriodicTimer frame_time_timer(loop, frame_time_report_interval, [&] {
    if (impl_->directory) report_frame_times(*impl_->directory, loop);
  });
  spdlog::info("running");
  group == nullptr ? loop.run() : group->run_loop(loop, handle_signal);
  if (impl_->is_lost) {
    throw std::runtime_error(fmt::format(
        "merger {:?} was declared lost; restart it with an empty data directory", impl_->flags.node.name));
  }
  spdlog::info("stopping");
}

}  // namespace tracksplit
