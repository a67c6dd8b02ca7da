#pragma once

#include <deque>

#include "base/net/delivery_status.h"

namespace tracksplit {

/// Derives the queue and the rate of the path to a viewer from what its connection has delivered. The getters
/// refer to the time of the last sample, and require one.
class LinkEstimator {
 public:
  /// Call it before each write, or at least before every second one.
  void add_sample(Instant now, DeliveryStatus status);

  Instant get_time() const { return samples_.back().time; }
  Duration get_round_trip() const { return round_trip_; }
  uint64_t get_undelivered_size() const {
    return samples_.back().written_size - samples_.back().delivered_size;
  }
  /// How long the oldest undelivered byte has been on its way, beyond a round trip.
  Duration get_queue_delay() const;
  /// In bytes per second over the last `duration`. Only a link with a queue delivers its capacity.
  double get_delivery_rate(Duration duration) const;

 private:
  struct Sample {
    Instant time;
    uint64_t written_size = 0;
    uint64_t delivered_size = 0;
  };

  std::deque<Sample> samples_;
  Duration round_trip_{};
};

}  // namespace tracksplit
