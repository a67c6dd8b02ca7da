#pragma once

#include <filesystem>

namespace tracksplit {

/// Reverts every change in the shim's undo logs, empties them, and returns the number of changes. The node
/// must be stopped.
size_t revert_changes(const std::filesystem::path& data_directory,
                      const std::filesystem::path& undo_directory);

/// Leaves `directory` existing and empty.
void erase_directory_content(const std::filesystem::path& directory);

/// Replaces `destination`. Files that are removed meanwhile are left out.
void copy_directory(const std::filesystem::path& source, const std::filesystem::path& destination);

}  // namespace tracksplit
