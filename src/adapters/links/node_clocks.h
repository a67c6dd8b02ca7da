#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/arrival_stamp.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// This node's wall clock, and the measured offsets of other nodes' clocks.
///
/// A reading that has arrived proves that its clock has reached it. So every offset errs only towards a later
/// local time, however long the message took and however wrong either wall clock is. Between readings, a
/// clock is assumed to fall behind by the rate that it has shown, and at least by the 0.1% that NTP's slewing
/// allows.
class NodeClocks {
 public:
  /// Beyond it, the clock that was measured longest ago is forgotten.
  static constexpr size_t max_clock_count = 4096;
  /// A smaller step of the wall clock is ignored: readings follow the monotonic clock.
  static constexpr Duration max_ignored_step = 100ms;
  /// A sender of readings must repeat them more often than this.
  static constexpr Duration measurement_window = 1s;

  explicit NodeClocks(Runtime& runtime) : runtime_(runtime) {}

  /// After a step of the wall clock, the result has a new ClockId.
  ClockReading read_own_clock();
  /// Converts a monotonic time to the clock of the last read_own_clock.
  Duration convert_to_unix_time(Instant time) const { return time.time_since_epoch() + own_offset_; }

  /// `reading` was taken by the clock's own node, for a message that has just arrived.
  void add_measurement(const ClockReading& reading);
  /// The clock had reached `reading` at `time`, or any time earlier. A current measurement takes precedence.
  void add_bound(const ClockReading& reading, Instant time);
  /// Returns the latest local time at which the clock can have shown `reading`. The caller knows that it has
  /// by `receipt_time`, which is the result for an unmeasured clock.
  Instant convert_to_local_time(const ClockReading& reading, Instant receipt_time);
  /// Returns what the clocks have reached by now, for those that were measured within `max_age`.
  std::vector<ClockReading> list_readings(Duration max_age) const;

 private:
  struct Sample {
    /// Local time less the clock's time, at most.
    Duration offset{};
    Instant time;
  };
  /// The best samples of two windows. Older ones expire only while measurements arrive, so the offset follows
  /// a faster drift, and outlasts both a stalled link and the clock's node.
  struct Clock {
    Sample current;
    Sample previous;
    Instant window_start_time;
    /// The lowest sample of any completed window, and how fast the offset has risen since.
    std::optional<Sample> lowest;
    double drift_rate = 0;
    /// By this node, with add_measurement.
    bool is_measured = false;

    /// These add the drift since the sample.
    Duration compute_offset(const Sample& sample, Instant now) const;
    Duration compute_offset(Instant now) const;
    void start_window(const Sample& sample);
  };

  Clock& add_sample(const ClockReading& reading, Instant time);

  Runtime& runtime_;
  ClockId own_clock_ = ClockId::none;
  /// Unix time less monotonic time.
  Duration own_offset_{};
  std::map<ClockId, Clock> clocks_;
};

}  // namespace tracksplit
