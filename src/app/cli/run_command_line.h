#pragma once

#include <CLI/CLI.hpp>

namespace tracksplit {

/// The body of main(): runs the one of the commands of `add_commands` that `argv` selects, prints any error,
/// and returns the exit status.
int run_command_line(int argc, char** argv, const std::string& description,
                     const std::function<void(CLI::App&)>& add_commands);

}  // namespace tracksplit
