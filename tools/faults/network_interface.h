#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace tracksplit {

/// What a host can send, and equally what it can receive. Zero is unlimited.
struct InterfaceLimits {
  uint64_t bytes_per_second = 0;
  uint64_t packets_per_second = 0;

  bool is_limited() const { return bytes_per_second != 0 || packets_per_second != 0; }
};

/// One direction of a host's network interface: a first-in, first-out queue that all connections share, so
/// that one connection's bulk delays the heartbeats of all others. The fault shim and the simulator share it.
class InterfaceQueue {
 public:
  /// Queues `size` bytes of one connection, and returns when they have passed.
  std::chrono::microseconds add_transfer(std::chrono::microseconds now, size_t size,
                                         const InterfaceLimits& limits) {
    const size_t packet_count = std::max<size_t>((size + max_packet_size - 1) / max_packet_size, 1);
    const auto get_time = [](uint64_t count, uint64_t rate) {
      return std::chrono::nanoseconds(rate == 0 ? 0 : count * 1'000'000'000 / rate);
    };
    end_time_ = std::max<std::chrono::nanoseconds>(end_time_, now) +
                std::max(get_time(size + packet_count * header_size, limits.bytes_per_second),
                         get_time(packet_count, limits.packets_per_second));
    return std::chrono::ceil<std::chrono::microseconds>(end_time_);
  }

 private:
  /// TCP over Ethernet.
  static constexpr size_t max_packet_size = 1448;
  static constexpr size_t header_size = 66;

  std::chrono::nanoseconds end_time_{};
};

}  // namespace tracksplit
