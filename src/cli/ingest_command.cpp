#include "cli/commands.h"
#include "cli/node_runner.h"
#include "config/default_addresses.h"
#include "ingest/ingest.h"
#include "net/event_loop.h"

namespace tracksplit {
namespace {

struct IngestFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::ingest);
};

void run_ingest(const IngestFlags& flags) {
  NodeRunner runner(flags.node, Role::ingest);
  IngestOptions options = runner.get_config().ingest;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.client_listen_address;
  Ingest ingest(runner.get_loop(), runner.get_directory(), options);
  runner.run(ingest);
}

}  // namespace

void add_ingest_command(CLI::App& app) {
  const auto flags = std::make_shared<IngestFlags>();
  CLI::App* command = app.add_subcommand("ingest", "Run an ingest node, which accepts publishers.");
  add_node_flags(*command, flags->node);
  command->add_option("--client-listen", flags->client_listen_address, "HOST:PORT for publishers")
      ->capture_default_str();
  command->callback([flags] { run_ingest(*flags); });
}

}  // namespace tracksplit
