#include "roles/merger/input_queue.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

Error make_window_error() { return {ErrorCode::unavailable, "the ingest exceeded its input window"}; }

}  // namespace

std::optional<Error> InputQueue::add_unit(StampedUnit stamped) {
  const uint64_t sequence = stamped.unit.sequence;
  uint64_t& next_sequence = next_sequence_[stamped.unit.source];
  if (sequence < next_sequence) return std::nullopt;
  if (sequence > next_sequence) {
    return Error{ErrorCode::sequence_gap,
                 fmt::format("sequence={} skips expected sequence={}", sequence, next_sequence)};
  }
  if (units_.size() > input_window_unit_count) return make_window_error();
  ++next_sequence;
  units_.push_back(std::move(stamped));
  return std::nullopt;
}

std::optional<Error> InputQueue::add_suspension(const SuspendInput& message) {
  for (const Source source : all_sources) {
    uint64_t& next_sequence = next_sequence_[source];
    if (message.first_sequence[source] > next_sequence) {
      return Error{ErrorCode::sequence_gap, fmt::format("first_sequence={} skips expected sequence={}",
                                                        message.first_sequence[source], next_sequence)};
    }
    next_sequence = std::max(next_sequence, message.end_sequence[source]);
  }
  if (suspensions_.size() > input_window_unit_count) return make_window_error();
  suspensions_.push_back({units_.get_end(), {message.end_sequence, message.reason}});
  return std::nullopt;
}

const Unit* InputQueue::find_next_unit(Source source) const {
  for (uint64_t index = units_.get_first() + 1; index < units_.get_end(); ++index) {
    if (units_[index].unit.source == source) return &units_[index].unit;
  }
  return nullptr;
}

Duration InputQueue::get_backlog() const {
  return has_units() ? units_[units_.get_end() - 1].unit.timestamp - get_first_unit().timestamp : 0us;
}

StampedUnit InputQueue::take_unit() {
  StampedUnit stamped = std::move(units_.front());
  units_.pop_front();
  return stamped;
}

std::optional<SuspensionRecord> InputQueue::take_due_suspension() {
  if (suspensions_.empty() || suspensions_.front().first > units_.get_first()) return std::nullopt;
  SuspensionRecord record = std::move(suspensions_.front().second);
  suspensions_.pop_front();
  return record;
}

}  // namespace tracksplit
