#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

/// Decides whether events are frequent enough that waiting for further ones saves CPU time.
class BatchPacer {
 public:
  BatchPacer(Duration interval, uint32_t min_event_count, Instant now)
      : interval_(interval),
        min_event_count_(min_event_count),
        window_start_(now),
        is_batching_(min_event_count == 0) {}

  void add_events(Instant now, size_t event_count);
  /// Returns `interval` if it has recently held `min_event_count` events on average, and otherwise zero.
  Duration get_interval() const { return is_batching_ ? interval_ : 0us; }

 private:
  Duration interval_;
  uint32_t min_event_count_;
  Instant window_start_;
  int64_t window_event_count_ = 0;
  bool is_batching_;
};

}  // namespace tracksplit
