#pragma once

#include "base/net/event_loop.h"

namespace tracksplit {

/// Chooses the least time between the starts of two iterations of an event loop.
class BatchPacer {
 public:
  /// `options` must outlive the pacer.
  BatchPacer(const EventLoopOptions& options, Instant now) : options_(options), window_start_(now) {}

  /// An iteration started at `now` with `ready_count` ready descriptors.
  void add_iteration(Instant now, size_t ready_count);
  Duration get_interval(float utilization) const;

 private:
  const EventLoopOptions& options_;
  Instant window_start_;
  int64_t window_event_count_ = 0;
  Duration mean_event_interval_ = Duration::max();
};

}  // namespace tracksplit
