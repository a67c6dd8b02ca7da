#pragma once

#include <filesystem>

namespace tracksplit {

/// The directory of the running program, which also holds the other programs of Tracksplit.
std::filesystem::path get_program_directory();

/// The path of one of Tracksplit's shared libraries: beside the program if it is there, as in a build
/// directory, and otherwise in the installed library directory.
std::filesystem::path get_library_path(const std::string& file_name);

}  // namespace tracksplit
