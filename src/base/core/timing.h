#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace tracksplit {

/// The timing model: the configured durations from which every failure timeout derives. Safety depends on
/// none of them. A silent peer passes through three stages:
///   1. suspected: a second attempt starts beside it, so a false alarm must be cheap;
///   2. failed: its work moves;
///   3. disconnected: its queued messages are dropped.
struct Timing {
  /// The longest time for which a healthy node sends nothing on a connection.
  Duration heartbeat_interval = 50ms;
  Duration silence_timeout = 250ms;
  Duration close_timeout = 5s;

  /// The lateness that is tolerated even from a peer that has always been punctual.
  constexpr Duration get_min_jitter() const { return heartbeat_interval * 2 / 5; }
  /// `jitter` is the measured lateness of the peer.
  constexpr Duration get_suspicion_timeout(Duration jitter = {}) const {
    return std::min(heartbeat_interval + std::max(jitter, get_min_jitter()), silence_timeout);
  }
  /// From one to two times silence_timeout.
  constexpr Duration get_failure_timeout(Duration jitter = {}) const {
    return std::max(silence_timeout, 2 * get_suspicion_timeout(jitter));
  }
  /// Added to the timeouts of a peer that has announced a lack of CPU time.
  constexpr Duration get_lag_allowance() const { return 3 * silence_timeout; }
  /// Covers the round trips of TCP, TLS and Hello, each of which is shorter than silence_timeout.
  constexpr Duration get_handshake_timeout() const { return std::min(4 * silence_timeout, close_timeout); }
};

/// Estimates how late a peer's messages may be although it is healthy. It follows the second largest recent
/// lateness, so that a noisy machine gets more time and a single outage does not delay the next detection.
class JitterEstimator {
 public:
  /// `lateness` is the time by which a message missed its expected arrival.
  void add_sample(Instant now, Duration lateness);
  Duration get_jitter(Instant now) const;

 private:
  struct Sample {
    Instant time;
    Duration lateness{};

    Duration get_decayed_lateness(Instant now) const;
  };

  Sample largest_;
  Sample second_largest_;
};

}  // namespace tracksplit
