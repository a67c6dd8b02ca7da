#include "faults/node_control.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include "base/core/program_paths.h"
#include "base/process/open_file.h"
#include "faults/disk_faults.h"
#include "faults/disk_usage.h"

namespace tracksplit {
namespace {

/// The dynamic loader splits LD_PRELOAD at spaces and colons, and ignores what it cannot open.
std::string get_preload_path() {
  static const UniqueDescriptor shim = open_file(get_library_path("libtracksplit_fault_shim.so"), O_RDONLY);
  return get_shared_path(shim);
}

}  // namespace

NodeControl::NodeControl(const NodeInfo& node, NodeControlOptions options)
    : options_(options),
      uses_copied_snapshots_(!options.use_shim || node.role == Role::coordinator),
      data_directory_(node.data_directory),
      undo_directory_(node.data_directory.string() + ".undo") {
  node.data_directory.string().copy(shim_->data_directory, PATH_MAX - 1);
  undo_directory_.string().copy(shim_->undo_directory, PATH_MAX - 1);
  if (options.simulate_power_loss) {
    erase_directory_content(get_slot_directory(unsynced_undo_slot));
    shim_->active_undo_slots = 1U << unsynced_undo_slot;
  }
  shim_->peer_port = node.get_peer_port();
  shim_->exempt_source_address = inet_addr(status_query_source_host);
  shim_->disk_size = options.disk_size;
  restore_disk_space();
}

void NodeControl::fill_disk(uint64_t free_size) {
  const uint64_t max_quota = shim_->disk_quota != 0 ? shim_->disk_quota.load() : UINT64_MAX;
  shim_->disk_quota = std::clamp<uint64_t>(measure_disk_usage(data_directory_) + free_size, 1, max_quota);
}

std::vector<std::string> NodeControl::get_environment() const {
  std::vector<std::string> environment{"TRACKSPLIT_SYNTHETIC_SLOWDOWN_FILE=" + work_slowdown_.get_path()};
  if (!options_.use_shim) return environment;
  const char* sanitizer_options = std::getenv("ASAN_OPTIONS");
  environment.push_back(fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}",
                                    sanitizer_options != nullptr ? sanitizer_options : ""));
  environment.push_back("LD_PRELOAD=" + get_preload_path());
  environment.push_back(fmt::format("{}={}", shim_control_variable, shim_.get_path()));
  return environment;
}

std::optional<uint64_t> NodeControl::count_effects(FaultAction action) const {
  const auto get_count = [this](ShimEffect effect) {
    return shim_->effect_counts[to_integer(effect)].load();
  };
  switch (action) {
    case FaultAction::partition:
      return get_count(ShimEffect::stalled_transfer);
    case FaultAction::slow:
      return get_count(ShimEffect::delayed_sync) + work_slowdown_->use_count;
    case FaultAction::fill_disk:
      return get_count(ShimEffect::reduced_space);
    case FaultAction::starve:
      return get_count(ShimEffect::delayed_write) + get_count(ShimEffect::limited_send) + throttle_count_;
    case FaultAction::rollback:
      return rollback_count_;
    default:
      return std::nullopt;
  }
}

int NodeControl::take_snapshot() {
  const std::lock_guard lock(mutex_);
  if (used_slots_.all())
    throw std::runtime_error(fmt::format("more than {} rollbacks overlap", undo_slot_count - 1));
  int slot = 0;
  while (used_slots_[slot]) ++slot;
  used_slots_.set(slot);
  if (uses_copied_snapshots_) {
    copy_directory(data_directory_, get_slot_directory(slot));
  } else {
    erase_directory_content(get_slot_directory(slot));
    shim_->active_undo_slots |= 1U << slot;
  }
  return slot;
}

void NodeControl::release_snapshot(int slot) {
  const std::lock_guard lock(mutex_);
  shim_->active_undo_slots &= ~(1U << slot);
  used_slots_.reset(slot);
  // The directory stays, because the shim may be adding a last record.
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(get_slot_directory(slot), ignored_error)) {
    std::filesystem::remove_all(entry, ignored_error);
  }
}

void NodeControl::restore_snapshot(int slot) {
  const std::lock_guard lock(mutex_);
  if (uses_copied_snapshots_) {
    copy_directory(get_slot_directory(slot), data_directory_);
    ++rollback_count_;
  } else {
    rollback_count_ += revert_changes(data_directory_, get_slot_directory(slot));
  }
  clear_undo_logs();
}

void NodeControl::drop_unsynced_changes() {
  const std::lock_guard lock(mutex_);
  revert_changes(data_directory_, get_slot_directory(unsynced_undo_slot));
}

void NodeControl::erase_data_directory() {
  const std::lock_guard lock(mutex_);
  erase_directory_content(data_directory_);
  ++rollback_count_;
  clear_undo_logs();
}

void NodeControl::clear_undo_logs() {
  for (int slot = 0; slot < undo_slot_count; ++slot) {
    if ((shim_->active_undo_slots >> slot & 1) != 0) erase_directory_content(get_slot_directory(slot));
  }
}

std::vector<SyncRecord> NodeControl::take_sync_records() {
  const std::lock_guard lock(mutex_);
  const uint64_t first_index = std::exchange(taken_sync_count_, shim_->sync_count.load());
  std::vector<SyncRecord> records;
  for (uint64_t index = first_index; index < taken_sync_count_; ++index) {
    SyncRecord* record = &shim_->sync_records[index % sync_record_capacity];
    records.push_back(*record);
    // The ring outlives its node, so its pages would otherwise add up over every merger of a long run.
    constexpr size_t block_record_count = sync_record_block_size / sizeof(SyncRecord);
    if ((index + 1) % block_record_count == 0)
      madvise(record + 1 - block_record_count, sync_record_block_size, MADV_REMOVE);
  }
  if (shim_->sync_count - first_index >= sync_record_capacity) {
    throw std::runtime_error(fmt::format("more than {} sync records have accumulated", sync_record_capacity));
  }
  return records;
}

}  // namespace tracksplit
