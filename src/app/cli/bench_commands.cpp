#include "app/cli/bench_commands.h"

#include <unistd.h>

#include "base/core/program_paths.h"

namespace tracksplit {

void add_bench_commands(CLI::App& app, char** arguments) {
  for (const CommandSummary& command :
       {bench_command, bench_config_command, bench_shard_command, bench_merge_command, bench_status_command,
        bench_trace_command, bench_audit_command}) {
    app.add_subcommand(command.name, command.description);
    if (arguments[1] == nullptr || std::string_view(arguments[1]) != command.name) continue;
    const std::string program = get_program_directory() / "tracksplit-bench";
    execv(program.c_str(), arguments);
    throw std::system_error(errno, std::generic_category(), "cannot start " + program);
  }
}

}  // namespace tracksplit
