#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include "app/cli/commands.h"

namespace {

constexpr int usage_exit_status = 2;

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once there are threads, each doubling of the descriptor table blocks for an RCU grace period. That would
  // stall an edge just as it takes over the viewers of another.
  constexpr rlim_t table_size = 65536;
  const int descriptor =
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(limit.rlim_cur, table_size) - 1));
  if (descriptor >= 0) close(descriptor);
}

/// Adds the commands under the headings of the help text.
void add_commands(CLI::App& app) {
  using namespace tracksplit;
  const std::pair<const char*, std::vector<void (*)(CLI::App&)>> groups[] = {
      {"Use a cluster", {add_local_command, add_publish_command, add_watch_command}},
      {"Operate a cluster", {add_admin_commands, add_credentials_command, add_token_command}},
      {"Run a node",
       {add_coordinator_command, add_ingest_command, add_merger_command, add_processor_command,
        add_edge_command}},
      {"Measure", {add_bench_command}}};
  for (const auto& [heading, functions] : groups) {
    // A command inherits the group that its parent has when it is added.
    app.group(heading);
    for (const auto add_command : functions) add_command(app);
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();

  CLI::App app("Splits live channels, processes their tracks on a cluster and merges them in sync.",
               "tracksplit");
  app.set_version_flag("--version", TRACKSPLIT_VERSION);
  app.require_subcommand(1);
  add_commands(app);

  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelled command or flag as a missing one.
    const std::vector<std::string> unknown_arguments = app.remaining(true);
    if (dynamic_cast<const CLI::RequiredError*>(&error) != nullptr && !unknown_arguments.empty()) {
      std::cerr << "Unknown argument: " << unknown_arguments.front() << '\n';
    }
    return app.exit(error) == 0 ? 0 : usage_exit_status;
  } catch (const std::exception& error) {
    std::cerr << "tracksplit: " << error.what() << '\n';
    return 1;
  }
}
