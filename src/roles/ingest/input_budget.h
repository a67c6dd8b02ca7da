#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace tracksplit {

/// How many units an ingest may send to one lagging merger per round. A round ends when the merger answers a
/// probe that has queued behind those units, so the budget follows the merger's throughput.
class InputBudget {
 public:
  InputBudget(size_t stream_count, Duration round_trip_time, Instant now);

  bool is_exhausted() const { return sent_count_ >= unit_limit_; }
  /// Returns true if the round's probe must follow this unit.
  bool count_unit();
  void start_round(Instant now);

 private:
  Duration target_round_time_;
  Instant round_start_time_;
  double unit_limit_;
  double sent_count_ = 0;
  bool is_probe_sent_ = false;
};

}  // namespace tracksplit
