#include "app/cli/run_command_line.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

namespace tracksplit {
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

}  // namespace

int run_command_line(int argc, char** argv, const std::string& description,
                     const std::function<void(CLI::App&)>& add_commands) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();

  CLI::App app(description, "tracksplit");
  app.set_version_flag("--version", TRACKSPLIT_VERSION);
  app.require_subcommand(1);

  try {
    add_commands(app);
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

}  // namespace tracksplit
