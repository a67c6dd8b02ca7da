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

  /// The lateness that is tolerated even from a peer with no measured jitter.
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
  /// After a refusal that should not last.
  constexpr Duration get_retry_delay() const { return 2 * heartbeat_interval; }
  /// By then, every peer has noticed a failure or answered a request.
  constexpr Duration get_reply_timeout() const { return 2 * silence_timeout; }
  /// Ends a state that makes no progress although no link reports a failure.
  constexpr Duration get_stall_timeout() const { return 4 * silence_timeout; }
  /// Covers an operation during which a failover happens.
  constexpr Duration get_operation_timeout() const { return 2 * get_stall_timeout(); }
};

/// For clients and tools, which cannot know a node's configuration, and for what nodes promise them.
inline constexpr Timing default_timing;
/// The control plane is off the data path. Slow heartbeats let one coordinator serve 1,000 nodes.
inline constexpr Timing control_timing{.heartbeat_interval = 200ms, .silence_timeout = 1500ms};

/// A frame with more added delay than this is attributed to a hop and a node.
inline constexpr Duration late_frame_threshold = 2 * default_timing.get_min_jitter();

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
