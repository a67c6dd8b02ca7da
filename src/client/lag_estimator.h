#pragma once

#include <algorithm>
#include <optional>

#include "client/server_connection.h"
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
    if (lag_ <= recovered_lag_) recovered_lag_ = Duration::max();
  }

  /// A silence has started a hedge. If the edge caused it, the backlog will arrive at once; otherwise the
  /// link is full.
  void add_suspicion() {
    recovered_lag_ = std::min(recovered_lag_, std::max(lag_, 0us) + max_edge_silence / 2);
  }

  /// The edge had nothing to send, so the link did not cause the silence before or after the heartbeat.
  void add_heartbeat() {
    if (min_origin_) *min_origin_ += 2 * max_edge_silence;
    lag_ -= 2 * max_edge_silence;
    recovered_lag_ = Duration::max();
  }

  /// By how much the link may extend a silence.
  Duration get_allowance() const {
    const Duration minimum = lag_ > recovered_lag_ ? full_link_allowance : 0us;
    // A stage's latency varies by less than this.
    if (lag_ < default_timing.silence_timeout) return minimum;
    // The lag includes the link's queue, and a retransmission waits for at least two passes through that.
    return std::clamp(2 * lag_, minimum, default_timing.close_timeout);
  }

 private:
  /// The source's clock may be 1% slower than the viewer's.
  static constexpr int drift_divisor = 100;

  /// When timestamp zero would have arrived without any lag.
  std::optional<Instant> min_origin_;
  Instant bundle_time_;
  Duration lag_{};
  /// The lag at which the backlog of a suspected silence has arrived.
  Duration recovered_lag_ = Duration::max();
};

}  // namespace tracksplit
