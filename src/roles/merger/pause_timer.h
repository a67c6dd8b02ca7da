#pragma once

#include <utility>

#include "protocol/stored/directory_entries.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Measures for how long a stream has had no unit and no publisher, across leaders. It counts only observed
/// time in which a leader could have logged a unit.
class PauseTimer {
 public:
  PauseTimer(const PauseRecord& logged, Instant observed_time)
      : pause_(logged), update_time_(observed_time) {}

  /// `is_input_waiting` means that the publisher waits for the leader, and not the reverse.
  void advance_time(Instant observed_time, bool has_publisher, bool is_input_waiting) {
    const Duration elapsed = observed_time - std::exchange(update_time_, observed_time);
    if (!is_input_waiting) pause_.idle_time += elapsed;
    pause_.absence_time = has_publisher ? 0us : pause_.absence_time + elapsed;
  }
  void record_unit() { pause_ = {.hold_version = pause_.hold_version}; }
  void follow_hold_version(uint32_t version) {
    if (version > pause_.hold_version) pause_ = {.hold_version = version};
  }

  const PauseRecord& get_pause() const { return pause_; }
  /// True if a leader that continued from `logged` would end the stream noticeably late, or too early.
  bool is_record_due(const PauseRecord& logged) const {
    constexpr Duration interval = 1s;
    return pause_.absence_time < logged.absence_time ||
           pause_.absence_time >= logged.absence_time + interval ||
           pause_.idle_time >= logged.idle_time + (pause_.idle_time < publisher_timeout ? 1 : 10) * interval;
  }

 private:
  PauseRecord pause_;
  Instant update_time_;
};

}  // namespace tracksplit
