#pragma once

#include <algorithm>
#include <map>

#include "base/core/time.h"

namespace tracksplit {

/// Returns the time that `size` bytes take at `bytes_per_second`; zero is unlimited.
inline Duration compute_transfer_time(uint64_t size, uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? 0us : Duration(size * 1'000'000 / bytes_per_second);
}

/// One direction of a network interface, which its flows share equally. A transfer keeps the share that it
/// had when it was queued.
class SharedBandwidth {
 public:
  /// Queues a transfer that takes `duration` on an idle interface, and returns when it ends.
  Duration add_transfer(uint64_t flow, Duration now, Duration duration) {
    std::erase_if(end_times_, [now](const auto& entry) { return entry.second <= now; });
    Duration& end_time = end_times_.try_emplace(flow, now).first->second;
    return end_time += duration * std::ssize(end_times_);
  }
  void cancel_transfers(uint64_t flow) { end_times_.erase(flow); }

 private:
  std::map<uint64_t, Duration> end_times_;
};

}  // namespace tracksplit
