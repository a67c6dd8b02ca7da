#include "faults/shim/data_file.h"

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "faults/disk_usage.h"
#include "faults/shim/shim.h"
#include "faults/undo_log.h"

namespace tracksplit::shim {
namespace {

std::mutex mutex;
/// By inode. Never destroyed, because other threads may write while the process exits.
auto& write_end_offsets = *new std::unordered_map<uint64_t, uint64_t>;
int64_t disk_idle_time_ns = 0;

int64_t get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

std::string get_descriptor_path(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

bool is_in_data_directory(const std::string& path) {
  return (path + '/').starts_with(std::string(control->data_directory) + '/');
}

std::string get_undo_directory(int slot) { return control->undo_directory + ('/' + std::to_string(slot)); }

bool is_slot_active(int slot) { return (control->active_undo_slots >> slot & 1) != 0; }

/// Calls `action` with the directory of each active slot, while no other thread uses an undo log.
template <class Action>
void for_each_undo_directory(Action action) {
  const std::lock_guard lock(mutex);
  for (int slot = 0; slot < undo_slot_count; ++slot) {
    if (is_slot_active(slot)) action(get_undo_directory(slot));
  }
}

}  // namespace

bool are_changes_recorded() { return control->active_undo_slots != 0; }

std::optional<DataFile> DataFile::find(int descriptor) {
  // Asking for timestamps would make the kernel update them more finely, at a cost to each later write.
  struct statx status {};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_SIZE | STATX_BLOCKS, &status) != 0)
    return std::nullopt;
  if (!S_ISREG(status.stx_mode) && !S_ISDIR(status.stx_mode)) return std::nullopt;
  char path[PATH_MAX];
  const ssize_t size = readlink(get_descriptor_path(descriptor).c_str(), path, sizeof(path));
  DataFile file{std::string(path, std::max<ssize_t>(size, 0)), status.stx_ino, status.stx_size,
                status.stx_blocks * stat_block_size, S_ISDIR(status.stx_mode)};
  return is_in_data_directory(file.path) ? std::optional(std::move(file)) : std::nullopt;
}

void DataFile::save_content(uint64_t offset, uint64_t size) const {
  if (!are_changes_recorded()) return;
  UndoRecord record{.offset = offset, .old_file_size = file_size};
  if (offset < file_size && size != 0) {
    // The program's own descriptor may be write-only or direct.
    const int reader = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (reader < 0 && errno == ENOENT) return;
    posix_fadvise(reader, 0, 0, POSIX_FADV_RANDOM);
    record.data.resize(std::min(size, file_size - offset));
    UndoLog::require_condition(
        pread(reader, record.data.data(), record.data.size(), static_cast<off_t>(offset)) >= 0);
    close(reader);
  }
  for_each_undo_directory([&](const std::string& directory) { UndoLog(directory, inode).append(record); });
}

std::optional<DataEntry> DataEntry::find(int directory_descriptor, const char* path) {
  if (!are_changes_recorded()) return std::nullopt;
  const std::filesystem::path full_path =
      std::filesystem::path(directory_descriptor == AT_FDCWD ? "."
                                                             : get_descriptor_path(directory_descriptor)) /
      path;
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::canonical(full_path.parent_path(), error);
  struct stat status {};
  if (error || !is_in_data_directory(parent) || stat(parent.c_str(), &status) != 0) return std::nullopt;
  return DataEntry{parent / full_path.filename(), status.st_ino};
}

void DataEntry::save_state() const {
  for_each_undo_directory([&](const std::string& directory) {
    UndoLog log(directory, parent_inode);
    const std::string backup_path =
        UndoLog::get_path(directory, parent_inode) + '.' + std::to_string(log.get_end_position());
    unlink(backup_path.c_str());
    if (link(path.c_str(), backup_path.c_str()) == 0) {
      log.append({.kind = UndoKind::rename_entry, .path = path, .data = backup_path});
    } else if (errno == ENOENT) {
      log.append({.kind = UndoKind::remove_entry, .path = path});
    } else {
      // Directories cannot be linked; changes to their names count as durable at once.
      UndoLog::require_condition(errno == EPERM);
    }
  });
}

PendingSync::PendingSync(DataFile file) : file_(std::move(file)), start_time_ns_(get_time_ns()) {
  const std::lock_guard lock(mutex);
  const auto found = write_end_offsets.find(file_.inode);
  end_offset_ = found == write_end_offsets.end() ? file_.file_size : found->second;
  if (is_slot_active(unsynced_undo_slot)) {
    undo_position_ = UndoLog(get_undo_directory(unsynced_undo_slot), file_.inode).get_end_position();
  }
}

void PendingSync::complete() const {
  while (get_time_ns() < start_time_ns_ + control->sync_duration_us * 1000) {
    count_effect(ShimEffect::delayed_sync);
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  std::vector<UndoRecord> entry_records;
  {
    const std::lock_guard lock(mutex);
    if (is_slot_active(unsynced_undo_slot)) {
      UndoLog log(get_undo_directory(unsynced_undo_slot), file_.inode);
      if (file_.is_directory) entry_records = log.read_until(undo_position_);
      log.discard_until(undo_position_);
    }
    if (!file_.is_directory) {
      SyncRecord record{.completion_time_ns = get_time_ns(), .end_offset = end_offset_};
      file_.path.copy(record.file_name, sizeof(record.file_name) - 1, file_.path.rfind('/') + 1);
      control->sync_records[control->sync_count % sync_record_capacity] = record;
      ++control->sync_count;
    }
  }
  for (const UndoRecord& record : entry_records) {
    if (record.kind == UndoKind::rename_entry) unlink(record.data.c_str());
  }
}

void wait_for_bandwidth(uint64_t size) {
  const uint64_t bandwidth = control->disk_bandwidth;
  if (bandwidth == 0) return;
  count_effect(ShimEffect::delayed_write);
  std::unique_lock lock(mutex);
  const int64_t now_ns = get_time_ns();
  disk_idle_time_ns =
      std::max(disk_idle_time_ns, now_ns) + static_cast<int64_t>(size * 1'000'000'000 / bandwidth);
  const std::chrono::nanoseconds delay(disk_idle_time_ns - now_ns);
  lock.unlock();
  std::this_thread::sleep_for(delay);
}

void record_write_end(uint64_t inode, uint64_t end_offset) {
  const std::lock_guard lock(mutex);
  write_end_offsets[inode] = end_offset;
}

void record_creation(uint64_t inode) {
  for_each_undo_directory(
      [&](const std::string& directory) { unlink(UndoLog::get_path(directory, inode).c_str()); });
  const std::lock_guard lock(mutex);
  write_end_offsets.erase(inode);
}

}  // namespace tracksplit::shim
