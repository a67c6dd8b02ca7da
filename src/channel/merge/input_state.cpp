#include "channel/merge/input_state.h"

#include <algorithm>
#include <ranges>

namespace tracksplit {
namespace {

constexpr size_t max_replaced_session_count = 16;
constexpr size_t max_rejected_range_count = 1024;
/// After a gap this long, the units before it stop holding the log back from retention.
constexpr Duration max_bridged_gap = 10s;

}  // namespace

void InputState::apply_record(const SessionRecord& record) {
  if (replaced_session_ids.size() == max_replaced_session_count)
    replaced_session_ids.erase(replaced_session_ids.begin());
  if (session_id != 0) replaced_session_ids.push_back(session_id);
  session_id = record.session_id;
  session_term = record.term;
  has_session_offset = false;
  rejected.clear();
  // Another encoder's delta frames cannot reference the previous one's.
  gop_frame_count = 0;
  for (const Source source : all_sources) {
    sources[source].next_sequence = record.first_sequence[source];
    sources[source].has_session_unit = false;
  }
}

void InputState::apply_record(const TimestampOffsetRecord& record) {
  has_session_offset = true;
  timestamp_offset = record.offset;
}

void InputState::apply_record(const UnitRecord& record) {
  const Unit& unit = record.unit;
  SourceState& source = sources[unit.source];
  if (unit.has_flag(unit_flags::decode_only)) {
    // The reference frames count as a group of pictures only once the last of them is logged, because a
    // leader may fail after it has replicated only some.
    if (unit.sequence + 1 == source.next_sequence) gop_frame_count = to_integer(record.position) + 1;
    gop_size = (unit.has_flag(unit_flags::keyframe) ? 0 : gop_size) + unit.payload.size();
    return;
  }
  suspension_reason.clear();
  pause = {};
  last_arrivals[unit.source] = record.arrival;
  source.next_sequence = unit.sequence + 1;
  source.has_session_unit = true;
  source.last_timestamp = unit.timestamp;
  source.last_duration = unit.get_duration();
  if (unit.source != Source::video) return;
  if (unit.has_flag(unit_flags::keyframe)) {
    gop_frame_count = 0;
    gop_size = 0;
  }
  ++gop_frame_count;
  gop_size += unit.payload.size();
}

void InputState::apply_record(const RejectionRecord& record) {
  reject_units(record.source, record.reason, sources[record.source].next_sequence + 1);
}

void InputState::apply_record(const SuspensionRecord& record) {
  suspension_reason = record.reason;
  for (const Source source : all_sources)
    reject_units(source, RejectReason::suspended, record.end_sequence[source]);
}

void InputState::reject_units(Source source, RejectReason reason, uint64_t end_sequence) {
  if (end_sequence <= sources[source].next_sequence) return;
  const uint64_t first_sequence = std::exchange(sources[source].next_sequence, end_sequence);
  if (source == Source::video) gop_frame_count = 0;
  for (RejectedRange& range : rejected | std::views::reverse) {
    if (range.source != source) continue;
    if (range.reason != reason || range.end_sequence != first_sequence) break;
    range.end_sequence = end_sequence;
    return;
  }
  if (rejected.size() == max_rejected_range_count) rejected.erase(rejected.begin());
  rejected.push_back({source, reason, first_sequence, end_sequence});
}

void InputState::apply_record(const GapRecord& record) {
  sources[record.source].gap_until = record.until;
  if (record.source == Source::video) keeps_references = record.keeps_references;
  if (is_history_obsolete(Source::video)) gop_frame_count = 0;
}

void InputState::apply_record(const EndRecord& /*record*/) {
  is_ended = true;
  for (const Source source : all_sources) sources[source].gap_until = SourceTime::max();
}

void InputState::apply_record(const LossRecord& record) {
  if (record.end_sequence.video > sources.video.next_sequence) gop_frame_count = 0;
  for (const Source source : all_sources)
    sources[source].next_sequence = std::max(sources[source].next_sequence, record.end_sequence[source]);
}

void InputState::apply_record(const GenerationRecord& record) {
  if (record.is_lossless) return;
  cut_generation_number = record.generation_number;
  is_timeline_unconfirmed = true;
}

void InputState::apply_record(const TimelineConfirmationRecord& record) {
  is_timeline_unconfirmed = false;
  if (record.skipped_duration == 0us) return;
  last_skip = record;
  total_skipped_duration += record.skipped_duration;
}

SourceTime InputState::to_retention_time(SourceTime output_time) const {
  return output_time - total_skipped_duration +
         (output_time < last_skip.skip_end ? last_skip.skipped_duration : 0us);
}

bool InputState::has_replaced_session(uint64_t id) const {
  return std::ranges::find(replaced_session_ids, id) != replaced_session_ids.end();
}

bool InputState::is_session_unknown(uint64_t id) const {
  return id != session_id && !has_replaced_session(id) &&
         replaced_session_ids.size() < max_replaced_session_count;
}

bool InputState::is_paused(Source source) const {
  const SourceState& state = sources[source];
  return !state.last_timestamp || state.gap_until > *state.last_timestamp + max_bridged_gap;
}

bool InputState::is_history_obsolete(Source source) const {
  const bool has_references = source == Source::video && keeps_references && gop_frame_count > 0 && !is_ended;
  return is_paused(source) && !has_references;
}

}  // namespace tracksplit
