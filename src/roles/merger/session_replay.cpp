#include "roles/merger/session_replay.h"

#include <algorithm>

namespace tracksplit {
namespace {

// Twice the limits of one ring, because the rings of several ingests can follow each other.
constexpr size_t max_payload_byte_count = 2 * max_ring_byte_count;
constexpr size_t max_unit_count = 2 * max_ring_unit_count;
constexpr size_t max_rejected_range_count = 16 * PublishReplayEnd::max_rejected_range_count;

}  // namespace

void SessionReplay::merge_offer(const ReplayOffer& other) {
  SettledInput& settled = offer_.settled;
  settled.term = std::max(settled.term, other.settled.term);
  if (!settled.timestamp_offset) settled.timestamp_offset = other.settled.timestamp_offset;
  for (const Source source : all_sources) {
    settled.end_sequence[source] = std::max(settled.end_sequence[source], other.settled.end_sequence[source]);
    offer_.last_timestamps[source] = std::max(offer_.last_timestamps[source], other.last_timestamps[source]);
  }
  if (offer_.replaced_session_ids.empty()) offer_.replaced_session_ids = other.replaced_session_ids;
  offer_.released_time = std::max(offer_.released_time, other.released_time);
  offer_.is_ended |= other.is_ended;
}

void SessionReplay::add_unit(StampedUnit stamped, std::optional<SourceTime> deferral_end) {
  const Source source = stamped.unit.source;
  const uint64_t sequence = stamped.unit.sequence;
  const size_t size = stamped.unit.payload.size();
  if (source > Source::audio || payload_byte_count_ + size > max_payload_byte_count ||
      units_.video.size() + units_.audio.size() >= max_unit_count)
    return;
  if (!units_[source].emplace(sequence, std::move(stamped)).second) return;
  payload_byte_count_ += size;
  deferral_end_ = std::max(deferral_end_, deferral_end);
}

void SessionReplay::drop_deferred_frames() {
  if (std::exchange(deferral_end_, std::nullopt))
    std::erase_if(units_.video, [](const auto& item) { return item.second.unit.payload.empty(); });
}

void SessionReplay::add_summary(const PublishReplayEnd& summary) {
  for (const RejectedRange& range : summary.rejected) {
    if (range.first_sequence < range.end_sequence && rejected_.size() < max_rejected_range_count)
      rejected_.push_back(range);
  }
  std::ranges::sort(rejected_, {}, &RejectedRange::first_sequence);
  for (const Source source : all_sources)
    expired_end_[source] = std::max(expired_end_[source], summary.expired_end[source]);
}

const RejectedRange* SessionReplay::find_rejected_range(Source source, uint64_t sequence) const {
  const auto found = std::ranges::find_if(rejected_, [&](const RejectedRange& range) {
    return range.source == source && range.end_sequence > sequence;
  });
  return found == rejected_.end() ? nullptr : &*found;
}

std::optional<PublishReplayRequest> SessionReplay::find_missing_range(
    const PerSource<uint64_t>& next_sequence) const {
  PublishReplayRequest missing;
  for (const Source source : all_sources) {
    const uint64_t end = offer_.settled.end_sequence[source];
    uint64_t sequence = std::max(next_sequence[source], expired_end_[source]);
    while (sequence < end) {
      const auto unit = units_[source].lower_bound(sequence);
      const RejectedRange* range = find_rejected_range(source, sequence);
      const uint64_t next_known = std::min({unit == units_[source].end() ? end : unit->first,
                                            range == nullptr ? end : range->first_sequence, end});
      if (next_known > sequence) {
        if (missing.end_sequence[source] == 0) missing.first_sequence[source] = sequence;
        sequence = missing.end_sequence[source] = next_known;
      } else {
        sequence = range != nullptr && range->first_sequence <= sequence ? range->end_sequence : sequence + 1;
      }
    }
  }
  return missing.end_sequence == PerSource<uint64_t>{} ? std::nullopt : std::optional(missing);
}

}  // namespace tracksplit
