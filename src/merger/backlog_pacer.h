#pragma once

#include <algorithm>

#include "core/channel_config.h"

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
  }

  bool try_admit(Instant now) {
    if (next_time_ > now + burst_) return false;
    next_time_ = std::max(next_time_, now) + unit_interval_;
    return true;
  }

 private:
  Duration unit_interval_{};
  Duration burst_{};
  Instant next_time_;
};

}  // namespace tracksplit
