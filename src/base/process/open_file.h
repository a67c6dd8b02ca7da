#pragma once

#include <fcntl.h>

#include <filesystem>

#include "base/net/socket.h"

namespace tracksplit {

/// Throws std::system_error that names `path`.
inline UniqueDescriptor open_file(const std::filesystem::path& path, int flags) {
  return UniqueDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600), "open " + path.string()));
}

}  // namespace tracksplit
