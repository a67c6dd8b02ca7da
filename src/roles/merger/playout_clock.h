#pragma once

#include <algorithm>
#include <optional>

#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Maps source time to local time from the earliest arrivals of the last few seconds, which follows the
/// publisher's clock drift and ignores jitter. Followers keep one too, so the mapping survives a failover.
class PlayoutClock {
 public:
  void observe_record(const ChannelConfig& config, const Record& record, Instant now) {
    const auto* logged = std::get_if<UnitRecord>(&record);
    if (logged == nullptr || config.request.playout_delay == 0us) return;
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
  Duration compute_hold_time(SourceTime timestamp, Duration delay, Instant now) const {
    if (!current_) return 0us;
    const Instant due_time(timestamp.time_since_epoch() + std::min(*current_, previous_));
    return std::clamp(due_time + delay - now, 0us, delay);
  }

 private:
  static constexpr Duration window_duration = 5s;

  std::optional<Duration> current_;
  Duration previous_{};
  Instant window_start_;
};

}  // namespace tracksplit
