#pragma once

#include "base/core/timing.h"

namespace tracksplit {

/// The durations by which a leader judges processors.
struct LeaseTiming {
  Timing links;

  /// How late a result may be before a hedge starts, if every millisecond until then adds to a viewer's gap.
  Duration get_hedge_margin(Duration jitter = {}) const {
    return std::min(std::max(jitter, links.get_min_jitter()), links.silence_timeout);
  }
  /// A lease that is this far behind its stage's declared latency has failed, although it may still deliver.
  Duration get_lag_timeout() const { return 2 * links.silence_timeout; }
  /// Beyond the stage's latency, the time to detect a lagging lease and to start its successor.
  Duration get_failover_budget() const {
    return std::clamp(get_lag_timeout() + max_replay_time, max_stall / 2, max_stall);
  }

  /// Between two batches of audio. They are frequent enough to replace the heartbeats of their links.
  static constexpr Duration audio_batch_interval = default_timing.heartbeat_interval * 7 / 10;
  /// The part of the audio's lead over the video that batching leaves for jitter and failovers.
  static constexpr Duration min_audio_lead = default_timing.get_min_jitter() * 3 / 2;
  static constexpr Duration max_replay_time = 300ms;
  /// How long a planned move may hold a result back for a candidate that is still starting or catching up.
  static constexpr Duration max_cutover_delay = 200ms;
  /// Lets a stage process a unit that its upstream stage decided at the last moment.
  static constexpr Duration downstream_margin = 100ms;
  /// An output resumes within 2 s. The rest is for the downstream margins, the commit and the delivery.
  static constexpr Duration max_stall = 1400ms;
  /// An audio stage that declares more cannot be told from a failed one in time. See Track::is_bursty().
  static constexpr Duration max_steady_latency = 2s;
  /// After this long without a unit, the publisher has paused. A stage that waits for the next unit must
  /// learn of it before its own idle timeout.
  static constexpr Duration publisher_pause_timeout = 300ms;
  /// Between two offers if no processor has capacity.
  static constexpr Duration offer_interval = default_timing.get_retry_delay();
  /// Between two leases that a track may not need: hedges on weak evidence, standbys and duplicates.
  static constexpr Duration speculation_interval = default_timing.get_stall_timeout();
  /// The wait after a failed lease doubles between these limits.
  static constexpr Duration min_retry_delay = default_timing.get_reply_timeout();
  static constexpr Duration max_retry_delay = 16 * min_retry_delay;
};

}  // namespace tracksplit
