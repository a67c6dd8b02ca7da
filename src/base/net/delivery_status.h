#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

/// How much of a connection's output has reached its peer.
struct DeliveryStatus {
  /// Both count from the start of the connection. The first includes queued output.
  uint64_t written_size = 0;
  uint64_t delivered_size = 0;
  Duration min_round_trip{};
  /// TCP's smoothed estimate. Its excess over min_round_trip is the time spent in the network's queues.
  Duration round_trip{};
  /// Output that has not left this machine, whether it is queued in the process or in the kernel.
  uint64_t unsent_size = 0;
};

}  // namespace tracksplit
