#include "client/unit_ring.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr auto get_sequence = [](const auto& entry) { return entry.stamped.unit.sequence; };

}  // namespace

void UnitRing::apply_progress(const PublishProgress& progress) {
  timestamp_offset_ = progress.timestamp_offset;
  for (const RejectedRange& range : progress.rejected) {
    // A range is repeated when it has grown, and after a reconnect.
    const auto known = std::ranges::find_if(rejected_, [&](const RejectedRange& item) {
      return item.source == range.source && item.first_sequence == range.first_sequence;
    });
    if (known == rejected_.end()) {
      rejected_.push_back(range);
    } else {
      known->end_sequence = std::max(known->end_sequence, range.end_sequence);
    }
  }
  if (rejected_.size() > max_rejected_range_count)
    rejected_.erase(rejected_.begin(), rejected_.end() - max_rejected_range_count);
}

void UnitRing::add_unit(StampedUnit stamped, Instant now) {
  const Unit& unit = stamped.unit;
  std::deque<Entry>& entries = entries_[unit.source];
  if ((!entries.empty() && unit.sequence <= get_sequence(entries.back())) ||
      std::ranges::any_of(rejected_, [&](const RejectedRange& range) { return range.contains(unit); }))
    return;
  if (unit.source == Source::video && unit.has_flag(unit_flags::keyframe))
    keyframe_sequences_.push_back(unit.sequence);
  payload_byte_count_ += unit.payload.size();
  entries.push_back({std::move(stamped), next_order_++, now});
  drop_expired_units(entries.back());

  const auto& [frames, packets] = entries_;
  while (payload_byte_count_ > max_payload_byte_count || frames.size() + packets.size() > max_unit_count) {
    const bool is_frame_oldest =
        packets.empty() || (!frames.empty() && frames.front().order < packets.front().order);
    drop_first_unit(is_frame_oldest ? Source::video : Source::audio);
  }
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
  entries_[source].pop_front();
}

std::vector<Unit> UnitRing::list_reference_frames(uint64_t sequence) const {
  const std::deque<Entry>& frames = entries_.video;
  const auto next_keyframe = std::ranges::upper_bound(keyframe_sequences_, sequence);
  if (next_keyframe == keyframe_sequences_.begin()) return {};
  const uint64_t first_sequence = *std::prev(next_keyframe);
  std::vector<Unit> references;
  for (auto entry = std::ranges::lower_bound(frames, first_sequence, {}, get_sequence);
       entry != frames.end() && get_sequence(*entry) < sequence; ++entry)
    references.push_back(entry->stamped.unit);
  return references.size() == sequence - first_sequence ? references : std::vector<Unit>();
}

UnitRing::Replay UnitRing::list_replay(const PerSource<uint64_t>& next_sequence) const {
  Replay replay{.reference_frames = list_reference_frames(next_sequence.video)};
  if (next_order_ != 0) replay.timestamp_offset = timestamp_offset_;
  const auto& [frames, packets] = entries_;
  auto frame = std::ranges::lower_bound(frames, next_sequence.video, {}, get_sequence);
  auto packet = std::ranges::lower_bound(packets, next_sequence.audio, {}, get_sequence);
  while (frame != frames.end() || packet != packets.end()) {
    const bool is_frame_next =
        packet == packets.end() || (frame != frames.end() && frame->order < packet->order);
    replay.units.push_back((is_frame_next ? frame++ : packet++)->stamped);
  }
  std::ranges::copy_if(rejected_, std::back_inserter(replay.rejected), [&](const RejectedRange& range) {
    return range.source <= Source::audio && range.end_sequence > next_sequence[range.source];
  });
  return replay;
}

}  // namespace tracksplit
