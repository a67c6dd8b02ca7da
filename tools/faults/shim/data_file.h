#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>

namespace tracksplit::shim {

/// A file or directory in the node's data directory, or that directory itself. Use it in a PassThroughScope.
/// It keeps no state by descriptor, because libc also opens and closes files without the hooked functions.
struct DataFile {
  static std::optional<DataFile> find(int descriptor);

  /// Records how to revert a change to `size` bytes at `offset`, and of the file's size.
  void save_content(uint64_t offset, uint64_t size) const;

  std::string path;
  uint64_t inode = 0;
  uint64_t file_size = 0;
  uint64_t allocated_size = 0;
  bool is_directory = false;
};

/// A name in the data directory, whose changes last only once its parent directory is synced.
struct DataEntry {
  /// Returns nothing unless changes are recorded.
  static std::optional<DataEntry> find(int directory_descriptor, const char* path);

  /// Records how to restore what the name refers to now, which may be nothing.
  void save_state() const;

  std::string path;
  uint64_t parent_inode = 0;
};

/// Brackets a sync of `file`.
class PendingSync {
 public:
  explicit PendingSync(DataFile file);
  /// Waits for an injected delay, then records that the changes before the construction are durable.
  void complete() const;

 private:
  DataFile file_;
  int64_t start_time_ns_;
  uint64_t undo_position_ = 0;
  uint64_t end_offset_ = 0;
};

bool are_changes_recorded();
/// Blocks until a disk with the injected bandwidth would have written `size` bytes.
void wait_for_bandwidth(uint64_t size);
void record_write_end(uint64_t inode, uint64_t end_offset);
/// Forgets the state of an earlier file that had the same inode.
void record_creation(uint64_t inode);

}  // namespace tracksplit::shim
