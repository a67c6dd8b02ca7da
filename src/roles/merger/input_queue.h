#pragma once

#include "base/core/sliding_window.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// The units and suspensions of a session that wait to be logged, in their order and without duplicates.
class InputQueue {
 public:
  explicit InputQueue(PerSource<uint64_t> next_sequence) : next_sequence_(next_sequence) {}

  /// These return why the stream must close.
  std::optional<Error> add_unit(StampedUnit stamped);
  std::optional<Error> add_suspension(const SuspendInput& message);

  bool has_units() const { return !units_.empty(); }
  const Unit& get_first_unit() const { return units_.front().unit; }
  /// Returns the first unit of `source` after get_first_unit(), or null.
  const Unit* find_next_unit(Source source) const;
  /// The source time from the first unit to the last.
  Duration get_backlog() const;
  StampedUnit take_unit();
  /// Returns the next suspension if no unit precedes it.
  std::optional<SuspensionRecord> take_due_suspension();
  void prefetch_front() const { units_.prefetch_front(); }

 private:
  PerSource<uint64_t> next_sequence_;
  SlidingWindow<StampedUnit> units_;
  /// Each precedes the unit with its index.
  SlidingWindow<std::pair<uint64_t, SuspensionRecord>> suspensions_;
};

}  // namespace tracksplit
