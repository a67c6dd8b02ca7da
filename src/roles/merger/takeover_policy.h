#pragma once

#include <algorithm>
#include <utility>

#include "base/core/timing.h"
#include "base/core/unit.h"

namespace tracksplit {

/// Decides when a backup session takes a channel over from the current one. Times are observed times.
class TakeoverPolicy {
 public:
  /// The current session has opened its stream at `now`.
  explicit TakeoverPolicy(Instant now, const Timing& links = default_timing)
      : timeout_(std::max(min_timeout, links.get_reply_timeout() + links.get_retry_delay())),
        last_arrival_time_(now),
        last_unit_time_(now),
        last_input_time_(now) {}

  /// A session that has sent no unit for this long has stopped. It covers a failover of the session's link.
  Duration get_timeout() const { return timeout_; }

  void record_unit(const Unit& unit, Instant now) {
    last_arrival_time_ = last_unit_time_ = now;
    if (unit.has_flag(unit_flags::repeated)) return;
    longest_pause_ = std::max(longest_pause_, now - last_input_time_);
    last_input_time_ = now;
    backup_input_count_ = 0;
  }

  /// The session waits for the leader, which is no pause of its encoder.
  void record_backpressure(Instant now) {
    const Duration elapsed = now - std::exchange(last_unit_time_, now);
    // Every unit awaits its commit briefly, which must not keep a session of repetitions from being replaced.
    if (now - last_arrival_time_ >= timeout_ / 4) last_input_time_ += elapsed;
  }

  /// A backup has new frames from its encoder.
  void record_backup_input(Instant now) {
    if (now - last_input_time_ >= timeout_) ++backup_input_count_;
  }

  /// A session that only repeats a picture has either a still source or a hung encoder. It counts as hung
  /// once this pause is its longest so far, and a backup has had input twice during it. One input is not
  /// enough, because two encoders need not send at the same moments.
  bool allows_takeover(Instant now) const {
    return now - last_unit_time_ >= timeout_ ||
           (backup_input_count_ >= 2 && now - last_input_time_ >= longest_pause_ + timeout_);
  }
  bool is_takeover_near(Instant now) const { return now - last_unit_time_ >= timeout_ / 4; }
  /// Only a longer timeout of the links still prevents the takeover.
  bool is_session_silent(Instant now) const { return now - last_unit_time_ >= min_timeout; }

 private:
  /// Encoders pause this long whatever the links do.
  static constexpr Duration min_timeout = 600ms;

  Duration timeout_;
  Instant last_arrival_time_;
  /// The same, or the end of a later backpressure.
  Instant last_unit_time_;
  /// Of the last unit that was not a repetition.
  Instant last_input_time_;
  Duration longest_pause_{};
  uint64_t backup_input_count_ = 0;
};

}  // namespace tracksplit
