#pragma once

#include <CLI/CLI.hpp>

namespace tracksplit {

// Each function is defined in <name>_command.cpp and adds one subcommand with its callback. A callback sets
// the exit status by throwing CLI::RuntimeError; any other exception is printed and gives status 1.
// clang-format off
#define TRACKSPLIT_COMMANDS(COMMAND) \
  COMMAND(bench) \
  COMMAND(edge) \
  COMMAND(local) \
  COMMAND(credentials) \
  COMMAND(token) \
  COMMAND(processor) \
  COMMAND(merger) \
  COMMAND(ingest) \
  COMMAND(publish) \
  COMMAND(watch) \
  COMMAND(coordinator) \
  COMMAND(status) \
  COMMAND(channel) \
  COMMAND(node) \
  /* end of list */
// clang-format on

#define TRACKSPLIT_DECLARE_COMMAND(name) void add_##name##_command(CLI::App& app);
TRACKSPLIT_COMMANDS(TRACKSPLIT_DECLARE_COMMAND)
#undef TRACKSPLIT_DECLARE_COMMAND

}  // namespace tracksplit
