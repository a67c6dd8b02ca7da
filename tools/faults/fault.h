#pragma once

#include <optional>
#include <string>

#include "base/core/time.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

enum class FaultAction : uint8_t {
  kill,
  power_loss,
  wipe,
  rollback,
  pause,
  partition,
  slow,
  drain,
  add,
  fill_disk,
  starve
};

enum class FaultSelector : uint8_t { random, busiest, leader, all };

struct HolderSelector {
  std::string channel;
  /// Empty selects the channel's leading merger.
  std::string track;
};

/// One [[faults]] entry of a scenario whose target is a node. Times count from FaultInjector::start.
struct FaultSpec {
  Duration at{};
  FaultAction action = FaultAction::kill;
  /// Empty with `zone_index` selects every node of the zone.
  std::optional<Role> role;
  int count = 1;
  FaultSelector selector = FaultSelector::random;
  std::optional<HolderSelector> holder_of;
  std::optional<int> zone_index;
  std::optional<Duration> duration;
  std::optional<Duration> repeat_interval;
  double factor = 10;
  bool is_one_way = false;
  /// A drained node starts again with its disk, instead of a fresh one.
  bool is_restart = false;
  /// The bytes that fill_disk leaves free.
  uint64_t free_size = 0;
  /// The CPU time per second that starve leaves.
  std::optional<double> core_count;
  /// The bytes per second that it lets the node write to its data directory.
  std::optional<uint64_t> disk_bandwidth;
  /// The bytes and the packets per second that it lets the node send to other nodes.
  std::optional<uint64_t> network_bandwidth;
  std::optional<uint64_t> packet_rate;
};

}  // namespace tracksplit
