#pragma once

#include <cstdint>
#include <string>

namespace tracksplit {

struct TransportOptions {
  /// Bounds what the kernel buffers beyond the bytes in flight, so that a slow reader's backlog stays visible
  /// to the sender. Zero is the system's default.
  uint32_t max_unsent_size = 0;
  /// Empty is the system's default.
  std::string congestion_control;
};

}  // namespace tracksplit
