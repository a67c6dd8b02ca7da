#pragma once

// What the fault injector and the simulator have in common: when faults occur, and how they combine.

#include <span>
#include <vector>

#include "faults/fault.h"
#include "faults/network_interface.h"
#include "faults/shim_control.h"

namespace tracksplit {

/// A rollback restores the disk as it was this long before.
inline constexpr Duration rollback_age = 5s;

struct FaultOccurrence {
  Duration at{};
  size_t spec_index = 0;
};

/// In the order of their times.
std::vector<FaultOccurrence> list_fault_occurrences(std::span<const FaultSpec> specs, Duration run_duration);

/// Whether `action` changes a running node until the fault ends, instead of ending its process.
bool is_condition(FaultAction action);

/// The combined effect of the conditions that are active on one node.
struct NodeConditions {
  explicit NodeConditions(std::span<const FaultSpec* const> specs);

  InterfaceLimits get_interface_limits() const {
    return {network_bandwidth.value_or(0), packet_rate.value_or(0)};
  }

  bool is_paused = false;
  PartitionMode partition_mode = PartitionMode::none;
  /// Zero unless the node is slow.
  double slow_factor = 0;
  bool is_disk_filled = false;
  std::optional<double> core_count;
  std::optional<uint64_t> disk_bandwidth;
  std::optional<uint64_t> network_bandwidth;
  std::optional<uint64_t> packet_rate;
};

}  // namespace tracksplit
