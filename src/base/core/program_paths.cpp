#include "base/core/program_paths.h"

namespace tracksplit {

std::filesystem::path get_program_directory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

std::filesystem::path get_library_path(const std::string& file_name) {
  const std::filesystem::path directory = get_program_directory();
  if (exists(directory / file_name)) return directory / file_name;
  return directory.parent_path() / TRACKSPLIT_LIBRARY_DIRECTORY / "tracksplit" / file_name;
}

}  // namespace tracksplit
