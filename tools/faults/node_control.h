#pragma once

#include <bitset>
#include <mutex>

#include "adapters/stage/synthetic_cpu.h"
#include "app/launcher/cluster.h"
#include "faults/fault.h"
#include "faults/network_interface.h"
#include "faults/shared_memory.h"
#include "faults/shim_control.h"

namespace tracksplit {

struct NodeControlOptions {
  /// Needed for partitions, slow syncs, sync records, disk limits, power loss and snapshots.
  bool use_shim = false;
  bool simulate_power_loss = false;
  /// In bytes; zero leaves the size of the real disk.
  uint64_t disk_size = 0;
};

/// The injector's side of the shim and of the synthetic stage's slowdown file, for one node. Thread-safe.
class NodeControl {
 public:
  NodeControl(const NodeInfo& node, NodeControlOptions options);

  /// The entries that connect a process to this object. Throws if the shim is not installed.
  std::vector<std::string> get_environment() const;

  void set_partition_mode(PartitionMode mode) { shim_->partition_mode = mode; }
  void set_sync_duration(Duration duration) { shim_->sync_duration_us = duration.count(); }
  void set_network_limits(const InterfaceLimits& limits) {
    shim_->network_bandwidth = limits.bytes_per_second;
    shim_->packet_rate = limits.packets_per_second;
  }
  void set_disk_bandwidth(uint64_t bytes_per_second) { shim_->disk_bandwidth = bytes_per_second; }
  void set_work_slowdown(double factor) { work_slowdown_->factor = factor; }
  /// Acts as if another program's file took all but `free_size` bytes. What the node frees later stays free.
  void fill_disk(uint64_t free_size);
  void restore_disk_space() { shim_->disk_quota = options_.disk_size; }
  std::vector<SyncRecord> take_sync_records();
  std::atomic<uint64_t>& get_throttle_count() { return throttle_count_; }
  /// Returns a count that grows while `action` affects the node, or nothing for an action that cannot miss.
  std::optional<uint64_t> count_effects(FaultAction action) const;

  /// Marks the current state of the data directory and returns a slot for it. With the shim this copies
  /// nothing: later changes are recorded instead, so a merger's gigabytes of log cost no time.
  int take_snapshot();
  void release_snapshot(int slot);
  /// The node must be stopped for these.
  void restore_snapshot(int slot);
  void drop_unsynced_changes();
  void erase_data_directory();

 private:
  std::filesystem::path get_slot_directory(int slot) const { return undo_directory_ / std::to_string(slot); }
  /// Their records describe a disk that no longer exists.
  void clear_undo_logs();

  NodeControlOptions options_;
  /// The shim does not see the writes of a coordinator's etcd member.
  bool uses_copied_snapshots_;
  std::filesystem::path data_directory_;
  std::filesystem::path undo_directory_;
  SharedMemory<ShimControl> shim_;
  SharedMemory<WorkSlowdown> work_slowdown_;
  std::atomic<uint64_t> throttle_count_ = 0;
  std::atomic<uint64_t> rollback_count_ = 0;
  std::mutex mutex_;
  std::bitset<undo_slot_count> used_slots_{1 << unsynced_undo_slot};
  uint64_t taken_sync_count_ = 0;
};

}  // namespace tracksplit
