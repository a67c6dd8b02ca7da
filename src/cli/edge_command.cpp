#include "cli/commands.h"
#include "cli/node_runner.h"
#include "config/default_addresses.h"
#include "edge/edge.h"
#include "net/event_loop.h"

namespace tracksplit {
namespace {

struct EdgeFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::edge);
};

void run_edge(const EdgeFlags& flags) {
  NodeRunner runner(flags.node, Role::edge);
  EdgeOptions options = runner.get_config().edge;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.client_listen_address;
  Edge edge(runner.get_loop(), runner.get_directory(), options);
  runner.run(edge);
}

}  // namespace

void add_edge_command(CLI::App& app) {
  const auto flags = std::make_shared<EdgeFlags>();
  CLI::App* command = app.add_subcommand("edge", "Run an edge node, which serves viewers.");
  add_node_flags(*command, flags->node);
  command->add_option("--client-listen", flags->client_listen_address, "HOST:PORT for viewers")
      ->capture_default_str();
  command->callback([flags] { run_edge(*flags); });
}

}  // namespace tracksplit
