#include "roles/ingest/input_budget.h"

#include <algorithm>
#include <utility>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// Long enough for large batches. A unit passes about four such queues before viewers get it.
constexpr Duration target_queue_time = 10 * max_queueing_delay;
/// Small, because a backlog is already in flight. A merger that answers quickly raises it within
/// milliseconds.
constexpr double initial_units_per_stream = 2;
/// Added to each measurement, so that the budgets of a merger's ingests converge and none reaches zero.
constexpr double extra_unit_count = 16;

}  // namespace

InputBudget::InputBudget(size_t stream_count, Duration round_trip_time, Instant now)
    : target_round_time_(target_queue_time + round_trip_time),
      round_start_time_(now),
      unit_limit_(extra_unit_count + initial_units_per_stream * static_cast<double>(stream_count)) {}

// The second half of the budget covers the wait for the answer, so a merger that keeps up delays no unit.
bool InputBudget::count_unit() {
  ++sent_count_;
  return sent_count_ >= unit_limit_ / 2 && !std::exchange(is_probe_sent_, true);
}

void InputBudget::start_round(Instant now) {
  const std::chrono::duration<double> round_time = std::max(now - std::exchange(round_start_time_, now), 1us);
  const double measured_limit = sent_count_ * (target_round_time_ / round_time) + extra_unit_count;
  // Most of a unit's cost comes in later rounds, so the limit is a moving average over several.
  const double weight = round_time / (round_time + 3 * target_round_time_);
  unit_limit_ += (measured_limit - unit_limit_) * weight;
  sent_count_ = 0;
  is_probe_sent_ = false;
}

}  // namespace tracksplit
