#pragma once

// The log of the changes to one file or directory, stored as <undo directory>/<inode number>. The shim
// appends a record before each change, and revert_changes applies the records that a sync has not discarded.
// Each step is one write, so the log is consistent wherever the process is killed.

#include <fcntl.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace tracksplit {

enum class UndoKind : uint8_t {
  /// Write `data` at `offset`, then set the file's size to `old_file_size`.
  restore_content,
  /// Remove `path`.
  remove_entry,
  /// Rename the path in `data` to `path`, if it exists.
  rename_entry,
};

struct UndoRecord {
  UndoKind kind = UndoKind::restore_content;
  uint64_t offset = 0;
  uint64_t old_file_size = 0;
  std::string path;
  std::string data;
};

/// An I/O error aborts the process, because a test that went on would claim a fault that it did not inject.
class UndoLog {
 public:
  static std::string get_path(const std::string& undo_directory, uint64_t inode) {
    return undo_directory + '/' + std::to_string(inode);
  }

  UndoLog(const std::string& undo_directory, uint64_t inode)
      : descriptor_(open(get_path(undo_directory, inode).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
    require_condition(pread(descriptor_, &range_, sizeof(range_), 0) >= 0);
  }
  UndoLog(const UndoLog&) = delete;
  UndoLog& operator=(const UndoLog&) = delete;
  ~UndoLog() { close(descriptor_); }

  /// Increases with each record, and never decreases.
  uint64_t get_end_position() const { return range_.end; }

  void append(const UndoRecord& record) {
    const Header header{record.kind, record.offset, record.old_file_size, record.path.size(),
                        record.data.size()};
    const std::string bytes =
        std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + record.path + record.data;
    write_at(get_offset(range_.end), bytes.data(), bytes.size());
    range_.end += bytes.size();
    write_at(0, &range_, sizeof(range_));
  }

  /// Returns the records before `end_position`, oldest first.
  std::vector<UndoRecord> read_until(uint64_t end_position) const {
    std::vector<UndoRecord> records;
    for (uint64_t position = range_.begin; position < end_position;) {
      const auto read_next = [&](void* destination, size_t size) {
        require_condition(pread(descriptor_, destination, size, get_offset(position)) ==
                          static_cast<ssize_t>(size));
        position += size;
      };
      Header header{};
      read_next(&header, sizeof(header));
      UndoRecord& record = records.emplace_back(UndoRecord{header.kind, header.offset, header.old_file_size,
                                                           std::string(header.path_size, 0),
                                                           std::string(header.data_size, 0)});
      read_next(record.path.data(), record.path.size());
      read_next(record.data.data(), record.data.size());
    }
    return records;
  }

  void discard_until(uint64_t end_position) {
    if (end_position <= range_.begin) return;
    range_.begin = end_position;
    if (range_.begin == range_.end) range_.base = range_.begin;
    write_at(0, &range_, sizeof(range_));
  }

  static void require_condition(bool has_succeeded) {
    if (has_succeeded) return;
    std::perror("tracksplit fault injection: cannot maintain the undo log");
    std::abort();
  }

 private:
  /// The start of the file. The byte that follows it has the position `base`.
  struct Range {
    uint64_t base = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Header {
    UndoKind kind;
    uint64_t offset;
    uint64_t old_file_size;
    uint64_t path_size;
    uint64_t data_size;
  };

  off_t get_offset(uint64_t position) const {
    return static_cast<off_t>(sizeof(Range) + position - range_.base);
  }
  void write_at(off_t offset, const void* source, size_t size) const {
    require_condition(pwrite(descriptor_, source, size, offset) == static_cast<ssize_t>(size));
  }

  int descriptor_;
  Range range_;
};

}  // namespace tracksplit
