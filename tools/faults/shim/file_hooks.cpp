// Full disks, slow syncs, the record of syncs, and the undo logs for power loss and rollback.

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>

#include "faults/shim/disk_space.h"
#include "faults/shim/shim.h"

namespace tracksplit::shim {
namespace {

constexpr off_t current_offset = -1;
constexpr uint64_t remaining_size = UINT64_MAX;

int fail_without_space() {
  errno = ENOSPC;
  return -1;
}

/// Runs `perform`, which writes up to `size` bytes at `offset`.
template <class Function>
ssize_t intercept_write(int descriptor, off_t offset, size_t size, int flags, Function perform) {
  if (PassThroughScope::is_active()) return perform();
  if (is_transfer_stalled(descriptor, Direction::send)) return -1;
  std::optional<DataFile> file;
  bool is_synchronous = false;
  SpaceReservation space;
  {
    const PassThroughScope scope;
    file = DataFile::find(descriptor);
    if (file) {
      const int file_flags = fcntl(descriptor, F_GETFL);
      is_synchronous = (file_flags & O_DSYNC) != 0 || (flags & (RWF_DSYNC | RWF_SYNC)) != 0;
      if (offset == current_offset) offset = lseek(descriptor, 0, SEEK_CUR);
      if ((file_flags & O_APPEND) != 0) offset = static_cast<off_t>(file->file_size);
      space = SpaceReservation(*file, offset, size);
      file->save_content(offset, size);
    }
  }
  const ssize_t result = space.is_granted() ? perform() : fail_without_space();
  space = {};
  if (!file || result <= 0) return result;
  const PassThroughScope scope;
  wait_for_bandwidth(result);
  record_write_end(file->inode, offset + result);
  if (is_synchronous) PendingSync(*file).complete();
  return result;
}

template <class Function>
int intercept_sync(int descriptor, Function perform) {
  if (PassThroughScope::is_active()) return perform(descriptor);
  std::optional<PendingSync> sync;
  {
    const PassThroughScope scope;
    if (std::optional<DataFile> file = DataFile::find(descriptor)) sync.emplace(std::move(*file));
  }
  const int result = perform(descriptor);
  const PassThroughScope scope;
  if (sync && result == 0) sync->complete();
  return result;
}

void save_content(int descriptor, uint64_t offset, uint64_t size) {
  if (PassThroughScope::is_active() || !are_changes_recorded()) return;
  const PassThroughScope scope;
  if (const std::optional<DataFile> file = DataFile::find(descriptor)) file->save_content(offset, size);
}

SpaceReservation reserve_space(int descriptor, uint64_t offset, uint64_t size) {
  if (PassThroughScope::is_active()) return {};
  const PassThroughScope scope;
  const std::optional<DataFile> file = DataFile::find(descriptor);
  return file ? SpaceReservation(*file, offset, size) : SpaceReservation();
}

void save_entry(int directory_descriptor, const char* path) {
  if (PassThroughScope::is_active()) return;
  const PassThroughScope scope;
  if (const std::optional<DataEntry> entry = DataEntry::find(directory_descriptor, path)) entry->save_state();
}

int intercept_open(int directory_descriptor, const char* path, int flags, va_list arguments) {
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  const auto next_openat = TRACKSPLIT_NEXT(openat);
  if (PassThroughScope::is_active() || (flags & (O_CREAT | O_TRUNC)) == 0) {
    return next_openat(directory_descriptor, path, flags, mode);
  }
  const int existing = next_openat(directory_descriptor, path, O_PATH | O_CLOEXEC);
  if (existing < 0) {
    save_entry(directory_descriptor, path);
  } else {
    if ((flags & O_TRUNC) != 0) save_content(existing, 0, remaining_size);
    close(existing);
  }
  const int descriptor = next_openat(directory_descriptor, path, flags, mode);
  const PassThroughScope scope;
  if (const std::optional<DataFile> file = existing < 0 ? DataFile::find(descriptor) : std::nullopt) {
    record_creation(file->inode);
  }
  return descriptor;
}

size_t get_total_size(const iovec* vectors, int vector_count) {
  size_t size = 0;
  for (int index = 0; index < vector_count; ++index) size += vectors[index].iov_len;
  return size;
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = intercept_open(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

int openat(int directory_descriptor, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = intercept_open(directory_descriptor, path, flags, arguments);
  va_end(arguments);
  return result;
}

ssize_t write(int descriptor, const void* buffer, size_t size) {
  return intercept_write(descriptor, current_offset, size, 0,
                         [&] { return TRACKSPLIT_NEXT(write)(descriptor, buffer, size); });
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return intercept_write(descriptor, offset, size, 0,
                         [&] { return TRACKSPLIT_NEXT(pwrite)(descriptor, buffer, size, offset); });
}

ssize_t writev(int descriptor, const iovec* vectors, int vector_count) {
  return intercept_write(descriptor, current_offset, get_total_size(vectors, vector_count), 0,
                         [&] { return TRACKSPLIT_NEXT(writev)(descriptor, vectors, vector_count); });
}

ssize_t pwritev(int descriptor, const iovec* vectors, int vector_count, off_t offset) {
  return pwritev2(descriptor, vectors, vector_count, offset, 0);
}

ssize_t pwritev2(int descriptor, const iovec* vectors, int vector_count, off_t offset, int flags) {
  return intercept_write(descriptor, offset, get_total_size(vectors, vector_count), flags, [&] {
    return TRACKSPLIT_NEXT(pwritev2)(descriptor, vectors, vector_count, offset, flags);
  });
}

int fsync(int descriptor) { return intercept_sync(descriptor, TRACKSPLIT_NEXT(fsync)); }

int fdatasync(int descriptor) { return intercept_sync(descriptor, TRACKSPLIT_NEXT(fdatasync)); }

int ftruncate(int descriptor, off_t size) noexcept {
  save_content(descriptor, size, remaining_size);
  return TRACKSPLIT_NEXT(ftruncate)(descriptor, size);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  const bool changes_content = (mode & ~FALLOC_FL_KEEP_SIZE) != 0;
  const SpaceReservation space =
      reserve_space(descriptor, offset, (mode & FALLOC_FL_PUNCH_HOLE) != 0 ? 0 : size);
  if (!space.is_granted()) return fail_without_space();
  save_content(descriptor, offset, changes_content ? size : 0);
  return TRACKSPLIT_NEXT(fallocate)(descriptor, mode, offset, size);
}

int posix_fallocate(int descriptor, off_t offset, off_t size) {
  const SpaceReservation space = reserve_space(descriptor, offset, size);
  if (!space.is_granted()) return ENOSPC;
  save_content(descriptor, offset, 0);
  return TRACKSPLIT_NEXT(posix_fallocate)(descriptor, offset, size);
}

int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) noexcept {
  save_entry(old_directory, old_path);
  save_entry(new_directory, new_path);
  return TRACKSPLIT_NEXT(renameat)(old_directory, old_path, new_directory, new_path);
}

int rename(const char* old_path, const char* new_path) noexcept {
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}

int unlinkat(int directory_descriptor, const char* path, int flags) noexcept {
  save_entry(directory_descriptor, path);
  return TRACKSPLIT_NEXT(unlinkat)(directory_descriptor, path, flags);
}

int unlink(const char* path) noexcept { return unlinkat(AT_FDCWD, path, 0); }

int remove(const char* path) noexcept {
  save_entry(AT_FDCWD, path);
  return TRACKSPLIT_NEXT(remove)(path);
}

}  // extern "C"
}  // namespace tracksplit::shim
