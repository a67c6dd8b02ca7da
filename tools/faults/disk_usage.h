#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace tracksplit {

inline constexpr uint64_t stat_block_size = 512;

/// Returns the bytes that are allocated under `directory`. Files come and go meanwhile, so errors are
/// skipped.
inline uint64_t measure_disk_usage(const std::filesystem::path& directory) {
  uint64_t size = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (struct stat status{}; lstat(entry->path().c_str(), &status) == 0)
      size += status.st_blocks * stat_block_size;
  }
  return size;
}

}  // namespace tracksplit
