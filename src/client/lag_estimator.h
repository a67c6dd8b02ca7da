#pragma once

#include <algorithm>
#include <optional>

#include "base/core/timing.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Estimates how far a viewer is behind because bundles arrive slower than real time. Its link is then full:
/// it loses packets and falls silent, and another connection would only add traffic.
class LagEstimator {
 public:
  void add_bundle(Instant now, SourceTime timestamp) {
    const Instant origin = now - timestamp.time_since_epoch();
    min_origin_ = std::min(min_origin_.value_or(origin) + (now - bundle_time_) / drift_divisor, origin);
    bundle_time_ = now;
    lag_ = origin - *min_origin_;
  }

  /// The edge had nothing to send, so the link did not cause the silence before or after the heartbeat.
  void add_heartbeat() {
    if (min_origin_) *min_origin_ += 2 * max_edge_silence;
    lag_ -= 2 * max_edge_silence;
  }

  /// Zero within the variation of a stage's latency.
  Duration get_lag() const { return lag_ < default_timing.silence_timeout ? 0us : lag_; }

 private:
  /// The source's clock may be 1% slower than the viewer's.
  static constexpr int drift_divisor = 100;

  /// When timestamp zero would have arrived without any lag.
  std::optional<Instant> min_origin_;
  Instant bundle_time_;
  Duration lag_{};
};

}  // namespace tracksplit
