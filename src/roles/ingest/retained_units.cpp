#include "roles/ingest/retained_units.h"

#include <algorithm>

namespace tracksplit {

void RetainedUnits::add_unsettled_unit(Unit unit) {
  if (unit.sequence < unsettled_end_[unit.source]) return;
  unsettled_end_[unit.source] = unit.sequence + 1;
  unsettled_units_.push(std::move(unit));
}

void RetainedUnits::settle_units(const PublishProgress& progress) {
  while (auto unit = unsettled_units_.pop_below(progress.next_sequence)) add_unit(std::move(*unit), progress);
}

void RetainedUnits::add_unit(Unit unit, const PublishProgress& progress) {
  if (unit.sequence < end_sequence_[unit.source]) return;
  end_sequence_[unit.source] = unit.sequence + 1;
  const auto contains_unit = [&](const RejectedRange& range) {
    return range.source == unit.source && range.first_sequence <= unit.sequence &&
           unit.sequence < range.end_sequence;
  };
  if (std::ranges::any_of(progress.rejected, contains_unit)) return;
  payload_size_ += unit.payload.size();
  units_.push_back(std::move(unit));
}

void RetainedUnits::apply_progress(const InputProgress& message) {
  for (; !units_.empty(); units_.pop_front()) {
    const Unit& unit = units_.front();
    if (unit.sequence >= message.replicated_end[unit.source] && payload_size_ <= max_size &&
        units_.size() <= max_unit_count && units_.back().timestamp - unit.timestamp <= max_duration)
      break;
    payload_size_ -= unit.payload.size();
  }
  std::ranges::copy(message.progress.rejected, std::back_inserter(rejected_));
  std::erase_if(rejected_, [&](const RejectedRange& range) {
    return range.end_sequence <= message.replicated_end[range.source];
  });
  if (rejected_.size() > max_rejected_range_count)
    rejected_.erase(rejected_.begin(), rejected_.end() - max_rejected_range_count);
}

}  // namespace tracksplit
