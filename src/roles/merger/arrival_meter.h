#pragma once

#include "channel/merge/input_state.h"

namespace tracksplit {

/// Decides when a leader logs an ArrivalRecord.
class ArrivalMeter {
 public:
  /// The log then gives the time between two arrivals with an error below the tolerated jitter.
  static constexpr Duration max_unlogged_shift = 40ms;

  /// Returns the record that follows `unit`, which `input` does not include yet. `arrival_time` is set if the
  /// playout delay is enforced. No earlier unit arrived after `last_unit_time`.
  std::optional<ArrivalRecord> measure_shift(const InputState& input, const Unit& unit,
                                             std::optional<Instant> arrival_time, Instant last_unit_time) {
    if (!arrival_time) {
      logged_offset_.reset();
      return std::nullopt;
    }
    const std::optional<SourceTime> last_timestamp = input.find_last_timestamp();
    if (unit.has_flag(unit_flags::decode_only) || unit.timestamp <= last_timestamp) return std::nullopt;
    const auto compute_offset = [this](SourceTime timestamp) {
      return last_arrival_time_.time_since_epoch() - timestamp.time_since_epoch();
    };
    if (!logged_offset_) {
      last_arrival_time_ = last_timestamp ? last_unit_time : *arrival_time;
      logged_offset_ = compute_offset(last_timestamp.value_or(unit.timestamp));
    }
    last_arrival_time_ = std::max(last_arrival_time_, *arrival_time);
    const Duration shift = compute_offset(unit.timestamp) - *logged_offset_;
    if (abs(shift) <= max_unlogged_shift) return std::nullopt;
    *logged_offset_ += shift;
    return ArrivalRecord{shift};
  }

 private:
  /// From source time to local time, as the records so far state it.
  std::optional<Duration> logged_offset_;
  Instant last_arrival_time_;
};

}  // namespace tracksplit
