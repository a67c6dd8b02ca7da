#include <sys/resource.h>

#include <csignal>
#include <iostream>

#include "cli/commands.h"

namespace {

constexpr int usage_exit_status = 2;

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();

  CLI::App app("Splits live channels, processes their tracks on a cluster and merges them in sync.",
               "tracksplit");
  app.set_version_flag("--version", TRACKSPLIT_VERSION);
  app.require_subcommand(1);
#define TRACKSPLIT_ADD_COMMAND(name) tracksplit::add_##name##_command(app);
  TRACKSPLIT_COMMANDS(TRACKSPLIT_ADD_COMMAND)

  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : usage_exit_status;
  } catch (const std::exception& error) {
    std::cerr << "tracksplit: " << error.what() << '\n';
    return 1;
  }
}
