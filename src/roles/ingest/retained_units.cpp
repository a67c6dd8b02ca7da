#include "roles/ingest/retained_units.h"

#include <algorithm>

namespace tracksplit {

void RetainedUnits::add_unit(Unit unit, const PublishProgress& progress, const ArrivalStamp& arrival) {
  if (std::ranges::any_of(progress.rejected,
                          [&](const RejectedRange& range) { return range.contains(unit); }))
    return;
  timestamp_offset_ = progress.timestamp_offset;
  payload_size_ += unit.payload.size();
  units_.push_back(std::move(unit));
  arrivals_.push_back(arrival);
}

void RetainedUnits::apply_progress(const InputProgress& message) {
  end_sequence_ = message.progress.next_sequence;
  is_ended_ = message.progress.is_ended;
  // A connection has no unit before its first progress.
  if (!first_sequence_) first_sequence_ = end_sequence_;
  for (; !units_.empty(); units_.pop_front(), arrivals_.pop_front()) {
    const Unit& unit = units_.front();
    if (unit.sequence >= message.replicated_end[unit.source] && payload_size_ <= max_size &&
        units_.size() <= max_unit_count && units_.back().timestamp - unit.timestamp <= max_duration)
      break;
    payload_size_ -= unit.payload.size();
    (*first_sequence_)[unit.source] = unit.sequence + 1;
  }
  std::ranges::copy(message.progress.rejected, std::back_inserter(rejected_));
  std::erase_if(rejected_, [&](const RejectedRange& range) {
    return range.end_sequence <= message.replicated_end[range.source];
  });
  if (rejected_.size() > CarriedUnits::max_rejected_range_count)
    rejected_.erase(rejected_.begin(), rejected_.end() - CarriedUnits::max_rejected_range_count);
}

CarriedUnits RetainedUnits::create_message(ChannelId channel, const PublisherSession& session) const {
  return {.channel = channel,
          .session_id = session.id,
          .units = {units_.begin(), units_.end()},
          .rejected = rejected_,
          .attempt = session.attempt,
          .first_sequence = first_sequence_.value_or(end_sequence_),
          .end_sequence = end_sequence_,
          .timestamp_offset = timestamp_offset_,
          .session_change = session_change_,
          .is_ended = is_ended_,
          .arrivals = {arrivals_.begin(), arrivals_.end()}};
}

}  // namespace tracksplit
