#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tracksplit {

struct SpawnOptions {
  /// The first is the path of the program.
  std::vector<std::string> arguments;
  /// "NAME=value" entries that replace or extend this process's environment.
  std::vector<std::string> environment;
  /// Descriptors for the child's standard streams, which by default are those of this process. The child
  /// inherits no other descriptor.
  std::optional<int> standard_input;
  std::optional<int> standard_output;
  std::optional<int> standard_error;
  /// All other signals are unblocked in the child.
  std::vector<int> blocked_signals;
  /// Runs in the child just before the program. The child still shares this process's memory, so the function
  /// may only make system calls.
  std::function<void()> prepare_child;
};

/// Starts a child process, for which the caller must wait. Throws std::system_error, also if the program
/// cannot be executed.
pid_t spawn_process(const SpawnOptions& options);

/// Resolves `program` as the shell does. Throws std::runtime_error if it is not an executable file.
std::string find_program(const std::string& program);

}  // namespace tracksplit
