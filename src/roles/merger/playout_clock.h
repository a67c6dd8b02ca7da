#pragma once

#include <algorithm>
#include <optional>

#include "base/core/output_delay.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Maps source time to local time from the earliest arrivals of the last few seconds, which follows the
/// publisher's clock drift and ignores jitter. Followers keep one too, so the mapping survives a failover.
class PlayoutClock {
 public:
  bool is_needed(const ChannelConfig& config) {
    if (!is_needed_) is_needed_ = compute_max_viewer_delay(config) > 0us;
    return *is_needed_;
  }

  void observe_record(const ChannelConfig& config, const Record& record, Instant now) {
    const auto* logged = std::get_if<UnitRecord>(&record);
    if (logged == nullptr || !is_needed(config)) return;
    if (logged->unit.source == Source::audio && config.request.rates.video.is_present()) return;
    const Duration offset = now.time_since_epoch() - logged->unit.timestamp.time_since_epoch();
    if (!current_ || now - window_start_ >= window_duration) {
      previous_ = current_.value_or(offset);
      current_ = offset;
      window_start_ = now;
    }
    current_ = std::min(*current_, offset);
  }

  /// Returns how long to wait until `delay` has passed since the unit at `timestamp` was due to arrive.
  /// If it has passed, the result is negative, down to -`max_lateness`.
  Duration compute_hold_time(SourceTime timestamp, Duration delay, Instant now,
                             Duration max_lateness = {}) const {
    if (!current_) return -max_lateness;
    const Instant due_time(timestamp.time_since_epoch() + std::min(*current_, previous_));
    return std::clamp(due_time + delay - now, -max_lateness, delay);
  }

 private:
  static constexpr Duration window_duration = 5s;

  std::optional<bool> is_needed_;
  std::optional<Duration> current_;
  Duration previous_{};
  Instant window_start_;
};

}  // namespace tracksplit
