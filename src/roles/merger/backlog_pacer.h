#pragma once

#include <algorithm>

#include "base/core/channel_config.h"

namespace tracksplit {

/// Limits how much faster than its reserved rate a source is admitted, so that a backlog neither misses its
/// deadlines nor takes processor time from other channels. The costlier the stages, the lower the limit.
class BacklogPacer {
 public:
  BacklogPacer() = default;
  BacklogPacer(const ChannelConfig& config, Source source) { set_rate(config, source); }

  void set_rate(const ChannelConfig& config, Source source) {
    double cores = 0.001;
    double min_surplus = 0.25;
    for (const TrackConfig& track : config.tracks) {
      if (track.source != source) continue;
      cores = std::max(cores, static_cast<double>(track.cost_microcores * track.get_lane().count) / 1e6);
      // Lanes are sized to fill their cores.
      if (track.lane) min_surplus = 0.1;
    }
    const double speedup = 1 + std::clamp(0.5 / cores, min_surplus, 7.0);
    unit_interval_ =
        std::chrono::duration_cast<Duration>(config.request.rates[source].unit_interval / speedup);
    const std::chrono::duration<double> burst(std::clamp(0.25 / cores, 0.4, 2.0));
    burst_ = std::chrono::duration_cast<Duration>(burst / speedup);
    reserved_interval_ = config.request.rates[source].unit_interval;
    Duration max_delay{};
    for (const TrackConfig& track : config.tracks) {
      if (track.source == source) max_delay = std::max(max_delay, sum_latencies(config, track));
    }
    const std::chrono::duration<double> max_queued_time(std::max(0.025 / cores, 0.15));
    if (reserved_interval_ > 0us)
      max_undecided_count_ = static_cast<uint64_t>((max_delay + max_queued_time) / reserved_interval_);
  }

  /// With more undecided units than the stages' latency explains, a full pool gets them barely faster than
  /// in real time.
  bool try_admit(Instant now, Duration unit_duration = {}, uint64_t undecided_count = 0) {
    if (next_time_ > now + burst_) return false;
    next_time_ = std::max(next_time_, now) + unit_interval_;
    if (undecided_count > max_undecided_count_)
      next_time_ += std::max(std::min(unit_duration, reserved_interval_) * 49 / 50 - unit_interval_, 0us);
    return true;
  }

 private:
  static Duration sum_latencies(const ChannelConfig& config, const TrackConfig& track) {
    const std::optional<TrackIndex> upstream = track.input ? track.input : track.analyser;
    return track.stage.max_latency + (upstream ? sum_latencies(config, config.tracks[*upstream]) : 0us);
  }

  uint64_t max_undecided_count_ = 0;
  Duration reserved_interval_{};
  Duration unit_interval_{};
  Duration burst_{};
  Instant next_time_;
};

}  // namespace tracksplit
