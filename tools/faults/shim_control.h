#pragma once

// The memory that the fault injector shares with the shim in one node. It outlives the node's restarts.

#include <climits>

#include <atomic>

#include "faults/sync_record.h"

namespace tracksplit {

/// Names the file that holds the ShimControl.
inline constexpr const char* shim_control_variable = "TRACKSPLIT_FAULT_CONTROL";

enum class PartitionMode : uint8_t {
  none,
  /// The node receives but cannot send.
  one_way,
  two_way,
};

/// What the shim has done to its node. The counts prove that a fault took effect.
enum class ShimEffect : uint8_t {
  stalled_transfer,
  delayed_sync,
  delayed_write,
  reduced_space,
  limited_send
};
inline constexpr size_t shim_effect_count = 5;

/// Syncs discard the undo records of this slot. Each other slot keeps all changes since a snapshot.
inline constexpr int unsynced_undo_slot = 0;
inline constexpr int undo_slot_count = 32;

/// The injector frees the records that it has read in blocks of this many bytes, a multiple of any page size.
inline constexpr size_t sync_record_block_size = 64 * 1024;

struct ShimHeader {
  // Constant while the node runs.
  char data_directory[PATH_MAX];
  /// Holds one subdirectory of undo logs for each slot, named by its index.
  char undo_directory[PATH_MAX];
  /// Connections that the node opens, or accepts on this port, are subject to partitions.
  uint16_t peer_port;
  /// Except those from this IPv4 address, in network byte order.
  uint32_t exempt_source_address;

  /// Bit `n` is set while changes are recorded in undo slot `n`.
  std::atomic<uint32_t> active_undo_slots;
  std::atomic<PartitionMode> partition_mode;
  /// The minimum duration of each sync.
  std::atomic<int64_t> sync_duration_us;
  /// The bytes per second that writes to the data directory may take. Zero is unlimited.
  std::atomic<uint64_t> disk_bandwidth;
  /// For everything that the node sends on the connections that are subject to partitions.
  std::atomic<uint64_t> network_bandwidth;
  std::atomic<uint64_t> packet_rate;
  /// The size that the data directory's file system reports, and how much of it the node's files may take, in
  /// bytes. Zero leaves each as it really is.
  std::atomic<uint64_t> disk_size;
  std::atomic<uint64_t> disk_quota;

  /// Written by the shim: record `n` is at index `n % sync_record_capacity`.
  std::atomic<uint64_t> sync_count;
  std::atomic<uint64_t> effect_counts[shim_effect_count];
};

/// All zeros is a valid value.
struct ShimControl : ShimHeader {
  /// Starts the records at a block boundary. alignas would demand more than the page alignment of mmap.
  char padding[sync_record_block_size - sizeof(ShimHeader)];
  SyncRecord sync_records[sync_record_capacity];
};

}  // namespace tracksplit
