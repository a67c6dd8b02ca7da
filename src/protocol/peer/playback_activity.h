#pragma once

#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// Leaves the channel of `sum` as it is.
inline PlaybackActivity& operator+=(PlaybackActivity& sum, const PlaybackActivity& other) {
  sum.hls_served_time += other.hls_served_time;
  sum.watch_time += other.watch_time;
  sum.hls_watch_time += other.hls_watch_time;
  sum.start_count += other.start_count;
  sum.startup_time += other.startup_time;
  sum.freeze_count += other.freeze_count;
  sum.freeze_time += other.freeze_time;
  sum.delay_count += other.delay_count;
  sum.delay += other.delay;
  return sum;
}

}  // namespace tracksplit
