#include "cli/commands.h"
#include "cli/node_runner.h"
#include "config/default_addresses.h"
#include "edge/edge.h"
#include "hls/hls_server.h"

namespace tracksplit {
namespace {

struct EdgeFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::edge);
  std::string http_listen_address;
};

void run_edge(const EdgeFlags& flags) {
  NodeRunner runner(flags.node, Role::edge);
  EdgeOptions options = runner.get_config().edge;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.client_listen_address;
  Directory& directory = runner.get_directory();
  Edge edge(runner.get_loop(), directory, options);
  std::optional<HlsServer> hls;
  if (!flags.http_listen_address.empty()) {
    const auto check_token = [&](std::string_view channel, std::string_view token) {
      TokenVerdict verdict = options.node.check_token(channel, token);
      verdict.refusal = directory.find_token_refusal(verdict);
      return verdict;
    };
    hls.emplace(runner.get_loop(),
                BundleSource{.connect = std::bind_front(&Edge::connect_internally, &edge),
                             .get_languages = std::bind_front(&Edge::get_languages, &edge),
                             .get_released_end = std::bind_front(&Edge::get_released_end, &edge),
                             .find_channel = std::bind_front(&Directory::find_channel, &directory),
                             .is_channel_stopped =
                                 std::bind_front(&Directory::is_blocked, &directory, BlockKind::channel),
                             .get_cluster_id = std::bind_front(&Directory::get_cluster_id, &directory)},
                HlsOptions{.listen_address = flags.http_listen_address,
                           .check_token = options.node.check_token ? TokenCheck(check_token) : nullptr,
                           .max_stream_count = options.max_hls_stream_count,
                           .http = {.max_connection_count = options.max_http_connection_count,
                                    .max_body_size = 0,
                                    .tls = runner.get_loop().get_options().client_port_tls,
                                    .transport = options.transport}});
  }
  runner.run(edge);
}

}  // namespace

void add_edge_command(CLI::App& app) {
  const auto flags = std::make_shared<EdgeFlags>();
  CLI::App* command = app.add_subcommand("edge", "Run an edge node, which serves viewers");
  add_node_flags(*command, flags->node);
  command->add_option("--client-listen", flags->client_listen_address, "HOST:PORT for viewers")
      ->capture_default_str();
  command->add_option("--http-listen", flags->http_listen_address, "HOST:PORT for HLS and the player page");
  command->callback([flags] { run_edge(*flags); });
}

}  // namespace tracksplit
