#pragma once

// Child processes that handle a publisher's media must not read the node's secrets, although they have its
// user.

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace tracksplit {

/// No program that spawn_sandboxed starts from now on can read or change `path` or a file below it. Symbolic
/// links are resolved again for each program. Thread-safe.
void hide_from_sandboxes(const std::filesystem::path& path);

/// Whether the kernel has Landlock, without which no path is hidden.
bool is_sandbox_supported();

/// Starts `program` with `socket` as its standard input and output and with SIGTERM blocked, so that it works
/// on while its process group drains. Neither it nor its children can access hidden paths or the memory of
/// other processes. Its orphaned descendants become its children. Throws std::system_error.
pid_t spawn_sandboxed(const std::filesystem::path& program, std::vector<std::string> arguments, int socket);

}  // namespace tracksplit
