#include "faults/disk_faults.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/process/open_file.h"
#include "faults/undo_log.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

/// Returns the newest first.
std::vector<UndoRecord> read_undo_records(const fs::path& path, const fs::path& undo_directory) {
  struct stat status {};
  check_system_call(lstat(path.c_str(), &status), "stat " + path.string());
  const UndoLog log(undo_directory, status.st_ino);
  std::vector<UndoRecord> records = log.read_until(log.get_end_position());
  std::ranges::reverse(records);
  return records;
}

size_t revert_recursively(const fs::path& path, const fs::path& undo_directory) {
  size_t change_count = 0;
  for (const UndoRecord& record : read_undo_records(path, undo_directory)) {
    ++change_count;
    if (record.kind == UndoKind::remove_entry) {
      fs::remove_all(record.path);
    } else if (record.kind == UndoKind::rename_entry) {
      if (fs::exists(record.data)) fs::rename(record.data, record.path);
    } else {
      const UniqueDescriptor file = open_file(path, O_WRONLY);
      UndoLog::require_condition(
          pwrite(file.get(), record.data.data(), record.data.size(), static_cast<off_t>(record.offset)) ==
          static_cast<ssize_t>(record.data.size()));
      fs::resize_file(path, record.old_file_size);
    }
  }
  if (!fs::is_directory(fs::symlink_status(path))) return change_count;
  for (const fs::directory_entry& entry : fs::directory_iterator(path))
    change_count += revert_recursively(entry.path(), undo_directory);
  return change_count;
}

/// Skips holes, so that preallocated space costs nothing. Does nothing if `source` has been removed.
void copy_sparse_file(const fs::path& source, const fs::path& destination) {
  const UniqueDescriptor input(open(source.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input.is_open()) return;
  const UniqueDescriptor output = open_file(destination, O_WRONLY | O_CREAT);
  const off_t size = lseek(input.get(), 0, SEEK_END);
  fs::resize_file(destination, size);
  for (off_t offset = 0; (offset = lseek(input.get(), offset, SEEK_DATA)) >= 0 && offset < size;) {
    const off_t end = std::min(size, lseek(input.get(), offset, SEEK_HOLE));
    off_t output_offset = offset;
    const ssize_t copied_size =
        copy_file_range(input.get(), &offset, output.get(), &output_offset, end - offset, 0);
    if (copied_size == 0) return;
    check_system_call(copied_size < 0 ? -1 : 0, "copy " + source.string());
  }
}

}  // namespace

size_t revert_changes(const fs::path& data_directory, const fs::path& undo_directory) {
  const size_t change_count = revert_recursively(data_directory, undo_directory);
  erase_directory_content(undo_directory);
  return change_count;
}

void erase_directory_content(const fs::path& directory) {
  fs::remove_all(directory);
  fs::create_directories(directory);
}

void copy_directory(const fs::path& source, const fs::path& destination) {
  erase_directory_content(destination);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    const fs::path copy_path = destination / entry.path().lexically_relative(source);
    if (entry.is_directory()) {
      fs::create_directory(copy_path);
    } else {
      copy_sparse_file(entry, copy_path);
    }
  }
}

}  // namespace tracksplit
