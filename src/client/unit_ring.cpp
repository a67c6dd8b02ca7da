#include "client/unit_ring.h"

#include <algorithm>
#include <ranges>

namespace tracksplit {
namespace {

constexpr auto get_sequence = [](const auto& entry) { return entry.stamped.unit.sequence; };

}  // namespace

void UnitRing::add_rejections(const std::vector<RejectedRange>& ranges) {
  constexpr size_t max_rejected_range_count = PublishReplayEnd::max_rejected_range_count;
  std::vector<RejectedRange>& rejected = summary_.rejected;
  for (const RejectedRange& range : ranges) {
    // A range is repeated when it has grown, and after a reconnect.
    const auto known = std::ranges::find_if(rejected, [&](const RejectedRange& item) {
      return item.source == range.source && item.first_sequence == range.first_sequence;
    });
    if (known == rejected.end()) {
      rejected.push_back(range);
    } else {
      known->end_sequence = std::max(known->end_sequence, range.end_sequence);
    }
  }
  if (rejected.size() > max_rejected_range_count)
    rejected.erase(rejected.begin(), rejected.end() - max_rejected_range_count);
}

bool UnitRing::add_unit(StampedUnit stamped, Instant now) {
  const Unit& unit = stamped.unit;
  std::deque<Entry>& entries = entries_[unit.source];
  if ((!entries.empty() && unit.sequence <= get_sequence(entries.back())) ||
      std::ranges::any_of(summary_.rejected,
                          [&](const RejectedRange& range) { return range.contains(unit); }))
    return false;
  if (unit.source == Source::video && unit.has_flag(unit_flags::keyframe))
    keyframe_sequences_.push_back(unit.sequence);
  payload_byte_count_ += unit.payload.size();
  entries.push_back({std::move(stamped), next_order_++, now});
  drop_expired_units(entries.back());

  const auto& [frames, packets] = entries_;
  while (payload_byte_count_ > max_ring_byte_count || frames.size() + packets.size() > max_ring_unit_count) {
    const bool is_frame_oldest =
        packets.empty() || (!frames.empty() && frames.front().order < packets.front().order);
    drop_first_unit(is_frame_oldest ? Source::video : Source::audio);
  }
  return true;
}

bool UnitRing::is_expired(const Entry& entry, const Entry& newest) const {
  return newest.time - entry.time > replay_duration_ &&
         newest.stamped.unit.timestamp - entry.stamped.unit.timestamp > replay_duration_;
}

void UnitRing::drop_expired_units(const Entry& newest) {
  const auto& [frames, packets] = entries_;
  while (!packets.empty() && is_expired(packets.front(), newest)) drop_first_unit(Source::audio);
  // The frames before an expired keyframe are no reference of a frame that is still needed.
  while (!frames.empty() && is_expired(frames.front(), newest)) {
    const auto next_keyframe = std::ranges::upper_bound(keyframe_sequences_, get_sequence(frames.front()));
    if (next_keyframe == keyframe_sequences_.end()) return;
    const uint64_t sequence = *next_keyframe;
    if (!is_expired(*std::ranges::lower_bound(frames, sequence, {}, get_sequence), newest)) return;
    while (get_sequence(frames.front()) < sequence) drop_first_unit(Source::video);
  }
}

void UnitRing::drop_first_unit(Source source) {
  const Unit& unit = entries_[source].front().stamped.unit;
  if (source == Source::video && unit.has_flag(unit_flags::keyframe)) keyframe_sequences_.pop_front();
  payload_byte_count_ -= unit.payload.size();
  summary_.expired_end[source] = unit.sequence + 1;
  entries_[source].pop_front();
}

std::optional<SourceTime> UnitRing::find_deferral_end(SourceTime timestamp, size_t max_byte_count) const {
  std::optional<SourceTime> start;
  size_t byte_count = 0;
  for (const Entry& entry : entries_.video | std::views::reverse) {
    const Unit& frame = entry.stamped.unit;
    if (frame.timestamp > timestamp) continue;
    byte_count += frame.payload.size();
    if (start && byte_count > max_byte_count) return start;
    if (frame.has_flag(unit_flags::keyframe)) start = frame.timestamp;
  }
  return std::nullopt;
}

std::vector<StampedUnit> UnitRing::list_units(const PublishReplayRequest& range) const {
  std::vector<const Entry*> found;
  for (const Source source : all_sources) {
    const std::deque<Entry>& entries = entries_[source];
    for (auto entry = std::ranges::lower_bound(entries, range.first_sequence[source], {}, get_sequence);
         entry != entries.end() && get_sequence(*entry) < range.end_sequence[source]; ++entry)
      found.push_back(&*entry);
  }
  std::ranges::sort(found, {}, &Entry::order);
  std::vector<StampedUnit> units;
  units.reserve(found.size());
  for (const Entry* entry : found) units.push_back(entry->stamped);
  return units;
}

}  // namespace tracksplit
