#include "faults/shim/disk_space.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "faults/disk_usage.h"
#include "faults/shim/shim.h"

namespace tracksplit::shim {
namespace {

std::mutex growth_mutex;

uint64_t measure_free_size(uint64_t quota) {
  if (quota != control->disk_size) count_effect(ShimEffect::reduced_space);
  return quota - std::min(quota, measure_disk_usage(control->data_directory));
}

void apply_quota(int descriptor, struct statvfs& status) {
  const uint64_t quota = control->disk_quota;
  if (quota == 0 || !DataFile::find(descriptor)) return;
  if (control->disk_size != 0) status.f_blocks = control->disk_size / status.f_frsize;
  status.f_bavail = std::min<uint64_t>(status.f_bavail, measure_free_size(quota) / status.f_frsize);
  status.f_bfree = status.f_bavail;
}

}  // namespace

SpaceReservation::SpaceReservation(const DataFile& file, uint64_t offset, uint64_t size) {
  const uint64_t quota = control->disk_quota;
  if (quota == 0 || offset + size <= file.allocated_size) return;
  lock_ = std::unique_lock(growth_mutex);
  is_granted_ = std::min(size, offset + size - file.allocated_size) <= measure_free_size(quota);
}

extern "C" {

int fstatvfs(int descriptor, struct statvfs* status) noexcept {
  const int result = TRACKSPLIT_NEXT(fstatvfs)(descriptor, status);
  if (result != 0 || PassThroughScope::is_active()) return result;
  const PassThroughScope scope;
  apply_quota(descriptor, *status);
  return 0;
}

int statvfs(const char* path, struct statvfs* status) noexcept {
  const int descriptor = open(path, O_PATH | O_CLOEXEC);
  if (descriptor < 0) return -1;
  const int result = fstatvfs(descriptor, status);
  const PassThroughScope scope;
  close(descriptor);
  return result;
}

}  // extern "C"
}  // namespace tracksplit::shim
