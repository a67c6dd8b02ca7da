#include "app/cli/bench_commands.h"
#include "app/cli/commands.h"
#include "app/cli/run_command_line.h"

namespace {

/// Adds the commands under the headings of the help text.
void add_commands(CLI::App& app, char** arguments) {
  using namespace tracksplit;
  const std::pair<const char*, std::vector<void (*)(CLI::App&)>> groups[] = {
      {"Use a cluster", {add_local_command, add_publish_command, add_watch_command}},
      {"Operate a cluster",
       {add_admin_commands, add_configure_command, add_credentials_command, add_token_command}},
      {"Run a node",
       {add_coordinator_command, add_ingest_command, add_merger_command, add_processor_command,
        add_edge_command}}};
  for (const auto& [heading, functions] : groups) {
    // A command inherits the group that its parent has when it is added.
    app.group(heading);
    for (const auto add_command : functions) add_command(app);
  }
  app.group("Measure");
  add_bench_commands(app, arguments);
}

}  // namespace

int main(int argc, char** argv) {
  return tracksplit::run_command_line(
      argc, argv, "Splits live channels, processes their tracks on a cluster and merges them in sync.",
      [&](CLI::App& app) { add_commands(app, argv); });
}
