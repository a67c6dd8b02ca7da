#include "app/cli/commands.h"
#include "app/cli/edge_exports.h"
#include "app/cli/node_runner.h"
#include "app/cli/node_security.h"
#include "app/config/default_addresses.h"
#include "base/core/usable_cores.h"
#include "media/hls/hls_server.h"
#include "roles/edge/edge.h"
#include "roles/edge/generations.h"

namespace tracksplit {
namespace {

struct EdgeFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::edge);
  std::string http_listen_address;
  uint32_t max_export_count = 100;
  bool only_exports = false;
};

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

void run_edge(const EdgeFlags& flags) {
  NodeRunner runner(flags.node, Role::edge);
  EdgeOptions options = runner.get_config().edge;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.only_exports ? get_loopback_address(0) : flags.client_listen_address;
  options.max_export_count = flags.max_export_count;
  options.serves_viewers = !flags.only_exports;
  EventLoop& loop = runner.get_loop();
  options.core_count =
      std::min(get_usable_cores(), static_cast<double>(loop.get_options().write_thread_count));
  options.read_cpu_times = [] {
    return CpuTimes{read_cpu_clock(CLOCK_THREAD_CPUTIME_ID), read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID)};
  };
  std::optional<Edge> edge;
  const auto accept_internal_viewer = [&](std::unique_ptr<Connection> connection) {
    edge->accept_internal_viewer(std::move(connection));
  };
  EdgeExports exports(runner, accept_internal_viewer);
  std::optional<HlsServer> http;
  if (!flags.http_listen_address.empty()) {
    http.emplace(loop,
                 ViewerHandlers{.on_internal_viewer = accept_internal_viewer,
                                .on_browser =
                                    [&](auto connection, auto request, const auto& refusal) {
                                      edge->accept_browser(std::move(connection), std::move(request),
                                                           refusal);
                                    },
                                .is_retained =
                                    [&](const std::string& name, ChannelId id) {
                                      // Each check prolongs the watch, so that a stop or the removal arrives.
                                      const Directory& directory = runner.get_directory();
                                      directory.hold_name(name);
                                      return find_channel_of_incarnation(directory, id, name) != nullptr;
                                    }},
                 HlsOptions{.listen_address = flags.http_listen_address,
                            .check_token = options.node.check_token,
                            .check_session_token = make_session_token_check(flags.node, runner.get_config()),
                            .read_recording = exports.get_recording_reader(),
                            .max_stream_count = options.max_hls_stream_count,
                            .thread_count = loop.get_options().handshake_thread_count,
                            .http = {.max_connection_count = options.max_http_connection_count,
                                     .max_body_size = 0,
                                     .tls = loop.get_options().client_port_tls,
                                     .transport = options.http_transport}});
    options.http_address = http->get_address();
    options.on_access_change = std::bind_front(&HlsServer::set_access_rules, &*http);
    options.take_playbacks = std::bind_front(&HlsServer::take_playbacks, &*http);
    options.on_edges_change = std::bind_front(&HlsServer::set_other_edges, &*http);
  }
  runner.run(edge.emplace(loop, runner.get_directory(), options));
  exports.stop_reading();
}

}  // namespace

void add_edge_command(CLI::App& app) {
  const auto flags = std::make_shared<EdgeFlags>();
  CLI::App* command = app.add_subcommand("edge", "Run an edge node, which serves viewers");
  add_node_flags(*command, flags->node);
  command->add_option("--client-listen", flags->client_listen_address, "HOST:PORT for viewers")
      ->capture_default_str();
  command->add_option("--http-listen", flags->http_listen_address, "HOST:PORT for HLS and the player page");
  command
      ->add_option("--max-exports", flags->max_export_count,
                   "The recordings and pushes that it runs at one time")
      ->capture_default_str()
      ->check(CLI::Range(0, 2000));
  command->add_flag("--exports-only", flags->only_exports, "Only record and push, and serve no viewers")
      ->excludes("--client-listen", "--http-listen");
  command->callback([flags] { run_edge(*flags); });
}

}  // namespace tracksplit
