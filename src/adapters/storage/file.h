#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <utility>

namespace tracksplit::storage {

/// Zeroed memory that is aligned for direct I/O.
class AlignedBuffer {
 public:
  /// From this size on a buffer uses huge pages, which saves page faults (journal/log-writes.md).
  static constexpr size_t huge_page_size = size_t{2} << 20;

  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t min_size);

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return data_ ? data_.get_deleter().size : 0; }

 private:
  struct Unmapper {
    size_t size;
    void operator()(uint8_t* data) const;
  };
  std::unique_ptr<uint8_t, Unmapper> data_;
};

/// An open file or directory. Failures throw std::system_error with the operation and the path.
class File {
 public:
  File() = default;
  /// `flags` are those of open(2). O_DIRECT is dropped on a file system that does not support it.
  File(std::filesystem::path path, int flags);
  File(File&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
  File& operator=(File other) noexcept {
    std::swap(path_, other.path_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~File();

  size_t get_size() const;
  /// Returns the filled prefix of `buffer`, which is shorter only at the end of the file.
  std::span<uint8_t> read_at(size_t offset, std::span<uint8_t> buffer) const;
  /// Fills `buffer` and returns true if that needs no disk access.
  bool read_cached_at(size_t offset, std::span<uint8_t> buffer) const;
  void write_at(size_t offset, std::span<const uint8_t> bytes) const;
  void allocate(size_t size) const;
  void truncate(size_t size) const;
  /// Makes the file read as zeros from `offset` on. It keeps its space, which a full disk would not return.
  void erase_from(size_t offset) const;
  /// `advice` is that of posix_fadvise(2), for the whole file.
  void advise(int advice) const;
  void sync_data() const;
  void sync_all() const;

 private:
  [[noreturn]] void throw_error(const char* operation, int error) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace tracksplit::storage
