#pragma once

#include <cstdio>
#include <string_view>
#include <system_error>

namespace tracksplit {

/// Writes and flushes `text`. SIGPIPE is ignored, so a closed pipe throws std::system_error like a full disk.
inline void print_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

}  // namespace tracksplit
