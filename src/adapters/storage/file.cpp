#include "adapters/storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <system_error>

namespace tracksplit::storage {

AlignedBuffer::AlignedBuffer(size_t min_size) {
  // The kernel aligns a mapping to a huge page if its size is a multiple of one.
  const size_t granularity = min_size >= huge_page_size ? huge_page_size : ::getpagesize();
  const size_t size = (std::max<size_t>(min_size, 1) + granularity - 1) / granularity * granularity;
  void* data = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) throw std::bad_alloc();
  if (size >= huge_page_size) ::madvise(data, size, MADV_HUGEPAGE);
  data_ = {static_cast<uint8_t*>(data), Unmapper{size}};
}

void AlignedBuffer::Unmapper::operator()(uint8_t* data) const { ::munmap(data, size); }

File::File(std::filesystem::path path, int flags) : path_(std::move(path)) {
  constexpr mode_t mode = 0600;
  descriptor_ = ::open(path_.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor_ < 0 && errno == EINVAL && (flags & O_DIRECT) != 0) {
    descriptor_ = ::open(path_.c_str(), (flags & ~O_DIRECT) | O_CLOEXEC, mode);
  }
  if (descriptor_ < 0) throw_error("open", errno);
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

size_t File::get_size() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) throw_error("fstat", errno);
  return status.st_size;
}

std::span<uint8_t> File::read_at(size_t offset, std::span<uint8_t> buffer) const {
  // Only the end of a regular file shortens a read, and a second direct read there would be misaligned.
  const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_, buffer.data(), buffer.size(), offset));
  if (count < 0) throw_error("pread", errno);
  return buffer.first(count);
}

bool File::read_cached_at(size_t offset, std::span<uint8_t> buffer) const {
  const iovec vector{buffer.data(), buffer.size()};
  const ssize_t count = ::preadv2(descriptor_, &vector, 1, offset, RWF_NOWAIT);
  // A file system that cannot tell, such as tmpfs, counts as cached.
  if (count < 0 && errno == EOPNOTSUPP) return read_at(offset, buffer).size() == buffer.size();
  return count == std::ssize(buffer);
}

void File::write_at(size_t offset, std::span<const uint8_t> bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) throw_error("pwrite", errno);
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void File::allocate(size_t size) const {
  int error = EINTR;
  while (error == EINTR) error = ::posix_fallocate(descriptor_, 0, size);
  if (error != 0) throw_error("fallocate", error);
}

void File::truncate(size_t size) const {
  if (TEMP_FAILURE_RETRY(::ftruncate(descriptor_, size)) != 0) throw_error("ftruncate", errno);
}

void File::erase_from(size_t offset) const {
  const size_t size = get_size();
  if (offset >= size) return;
  // This changes only metadata, so it does not delay commits. tmpfs lacks it, and a full disk may refuse it.
  if (::fallocate(descriptor_, FALLOC_FL_ZERO_RANGE, offset, size - offset) == 0) return;
  const AlignedBuffer zeros(size - offset);
  write_at(offset, {zeros.data(), size - offset});
}

void File::advise(int advice) const { ::posix_fadvise(descriptor_, 0, 0, advice); }

void File::sync_data() const {
  if (::fdatasync(descriptor_) != 0) throw_error("fdatasync", errno);
}

void File::sync_all() const {
  if (::fsync(descriptor_) != 0) throw_error("fsync", errno);
}

void File::throw_error(const char* operation, int error) const {
  throw std::system_error(error, std::generic_category(),
                          fmt::format("{} of {} failed", operation, path_.string()));
}

}  // namespace tracksplit::storage
