#pragma once

#include <algorithm>

#include "base/core/channel_config.h"
#include "channel/lease/lease_timing.h"

namespace tracksplit {

/// See Track::is_bursty().
inline bool is_bursty_stage(const TrackConfig& track) {
  return track.stage.has_sentences() ||
         (track.source == Source::audio && track.stage.max_latency > LeaseTiming::max_steady_latency);
}

/// How long after a unit's admission `output` can wait for its caption without a gap.
Duration compute_caption_deadline(const ChannelConfig& config, const OutputConfig& output);
/// True if the audio of `output` is decided in bursts, which its captions would follow as a whole, and its
/// delay covers their declared latency.
bool should_wait_for_captions(const ChannelConfig& config, const OutputConfig& output);

/// How long after its admission a unit of one track falls back.
class FallbackSchedule {
 public:
  FallbackSchedule(const ChannelConfig& config, TrackIndex index, const LeaseTiming& timing);

  /// The declared latency of the track's stage and of those before it, with one replay of a sentence stage.
  Duration get_declared_delay() const { return declared_delay_; }
  /// From admission to decision, for the latest processed unit.
  Duration get_current_delay() const { return current_delay_; }
  bool is_measured() const { return is_measured_; }
  void set_current_delay(Duration delay) {
    current_delay_ = delay;
    is_measured_ = true;
    max_stall_ = LeaseTiming::max_stall;
    min_stall_deadline_ = 0us;
  }
  /// Applies until the next processed unit.
  void set_min_stall_deadline(Duration deadline) { min_stall_deadline_ = deadline; }
  /// Continues at the `delay` of a failed leader. The election has already used part of `max_stall`.
  void set_inherited_delay(Duration delay, Duration max_stall) {
    current_delay_ = std::min(delay, declared_delay_);
    is_measured_ = true;
    max_stall_ = max_stall;
  }
  void limit_inherited_delay(Duration delay) {
    if (is_measured_) current_delay_ = std::min(current_delay_, delay);
  }
  /// A lane that has no result yet takes the measured delay of `sibling`, so that it does not hold the output
  /// back for longer than the other lanes.
  void adopt_first_delay(const FallbackSchedule& sibling) {
    if (!is_measured_ && sibling.is_measured_) set_current_delay(sibling.current_delay_);
  }
  /// Slows the fallback down, so that a stage that has become slower than its predecessor can catch up.
  void extend_passthrough_delay(Duration step) {
    current_delay_ = std::min(current_delay_ + step, get_max_passthrough_delay());
  }

  /// For a unit whose result may still arrive: the declared latencies and one failover.
  Duration get_deadline() const {
    const Duration failover_time =
        is_output_delayed_ ? LeaseTiming::max_stall : timing_.get_failover_budget();
    return std::min(declared_delay_ + failover_time + upstream_margin_, max_deadline_);
  }
  /// The same, but no later than the output must resume, however much latency the stages declare.
  Duration get_stall_deadline() const;
  /// For a unit that nobody will process in time. Keeping the current delay makes the output steady: faster
  /// fallback would have to stall for the stage's whole latency when processing resumes.
  Duration get_passthrough_delay() const {
    if (is_output_delayed_) return get_deadline();
    const Duration delay = std::min(current_delay_, get_max_passthrough_delay());
    return std::min(delay + upstream_margin_ + LeaseTiming::downstream_margin, max_deadline_);
  }

 private:
  /// A lease that takes over at this delay still has half of the failover budget for its jitter.
  Duration get_max_passthrough_delay() const { return declared_delay_ + timing_.get_failover_budget() / 2; }

  const LeaseTiming& timing_;
  Duration declared_delay_{};
  Duration current_delay_{};
  Duration max_stall_ = LeaseTiming::max_stall;
  Duration min_stall_deadline_{};
  Duration upstream_margin_{};
  Duration playout_delay_{};
  /// Keeps the fallback of captions within the delay of each output that waits for them.
  Duration max_deadline_ = Duration::max();
  /// False for a track that only captions depend on.
  bool can_stall_output_ = false;
  /// The delay of every output that depends on the track covers get_deadline().
  bool is_output_delayed_ = false;
  bool is_measured_ = false;
};

}  // namespace tracksplit
