#include "roles/processor/work_history.h"

#include <fmt/format.h>

#include "base/core/checksum.h"
#include "base/core/hash.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

uint64_t compute_fingerprint(const Work& work) {
  const Unit& unit = work.unit;
  uint64_t fingerprint = combine_keys(unit.sequence, unit.timestamp.time_since_epoch().count());
  if (!work.annotation.empty()) fingerprint = combine_keys(fingerprint, compute_checksum(work.annotation));
  fingerprint =
      combine_keys(fingerprint, uint64_t{unit.checksum} << 32 | unit.payload.size() << 8 | unit.flags);
  return combine_keys(fingerprint,
                      uint64_t{unit.duration_us} << 32 | static_cast<uint32_t>(unit.presentation_offset_us));
}

}  // namespace

std::optional<std::string> WorkHistory::find_input_error(const Work& work) const {
  const Position position = work.position;
  const Unit& unit = work.unit;
  if (has_input_ && position != next_position_) {
    return fmt::format("position={} differs from expected_position={}", position, next_position_);
  }
  if (!is_input_confirmed()) {
    if (entries_[position].input_fingerprint == compute_fingerprint(work)) return std::nullopt;
    return fmt::format("the stage has consumed another unit at position={}", position);
  }
  if (has_live_input_ && unit.has_flag(unit_flags::decode_only)) {
    return fmt::format("decode-only unit at position={} follows a live unit", position);
  }
  if (unit.payload.size() > max_payload_size) {
    return fmt::format("payload_size={} exceeds max_payload_size={}", unit.payload.size(), max_payload_size);
  }
  if (pending_count_ >= max_pending_unit_count ||
      pending_byte_count_ + unit.payload.size() > max_pending_byte_count) {
    return fmt::format("lease queue is full: unit_count={} byte_count={}", pending_count_,
                       pending_byte_count_);
  }
  return std::nullopt;
}

bool WorkHistory::add_input(const Work& work) {
  const Position position = work.position;
  const Unit& unit = work.unit;
  if (!std::exchange(has_input_, true)) entries_ = SlidingWindow<Entry, Position>(position);
  next_position_ = position + 1;
  if (entries_.contains(position)) return false;
  if (unit.has_flag(unit_flags::decode_only)) {
    ++undecoded_count_;
  } else {
    has_live_input_ = true;
  }
  entries_.push_back({compute_fingerprint(work), static_cast<uint32_t>(unit.payload.size())});
  ++pending_count_;
  pending_byte_count_ += unit.payload.size();
  return true;
}

void WorkHistory::add_result(StageResult result, Instant now) {
  Entry& entry = entries_[result.position];
  TRACKSPLIT_CHECK(!entry.result);
  --pending_count_;
  pending_byte_count_ -= entry.input_size;
  result_byte_count_ += result.payload.size();
  entry.result = std::move(result);
  entry.result_time = now;
}

void WorkHistory::finish_decode_only_units(size_t unit_count) {
  TRACKSPLIT_CHECK(unit_count <= undecoded_count_);
  undecoded_count_ -= unit_count;
  pending_count_ -= unit_count;
  for (; unit_count > 0; --unit_count) {
    pending_byte_count_ -= entries_.front().input_size;
    entries_.pop_front();
  }
}

void WorkHistory::drop_committed(Position position, Instant now) {
  first_needed_position_ = std::max(first_needed_position_, position);
  while (entries_.get_first() < next_position_ && entries_.front().result &&
         ((entries_.get_first() < position && now - entries_.front().result_time > min_replay_duration) ||
          entries_.size() > max_pending_unit_count || result_byte_count_ > max_pending_byte_count)) {
    result_byte_count_ -= entries_.front().result->payload.size();
    entries_.pop_front();
  }
}

bool WorkHistory::rewind_to_watermark(std::optional<Position> watermark) {
  if (!watermark) return !has_input_;
  if (*watermark < entries_.get_first() + undecoded_count_ || *watermark > next_position_) return false;
  next_position_ = *watermark;
  first_needed_position_ = std::min(first_needed_position_, *watermark);
  return true;
}

std::vector<StageResult> WorkHistory::list_results() const {
  std::vector<StageResult> results;
  for (Position position = std::max(entries_.get_first(), first_needed_position_);
       position < entries_.get_end(); ++position) {
    if (entries_[position].result) results.push_back(*entries_[position].result);
  }
  return results;
}

}  // namespace tracksplit
