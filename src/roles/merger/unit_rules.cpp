#include "roles/merger/unit_rules.h"

#include <ranges>

namespace tracksplit {
namespace {

/// Allows the new session's other source to start a little earlier than its first unit.
constexpr Duration session_spacing = 100ms;
/// A new session whose clock is further ahead of the real time would freeze the output for that long.
constexpr Duration max_session_lead = 500ms;

std::optional<SourceTime> find_timeline_end(const InputState& input) {
  std::optional<SourceTime> end;
  for (const Source source : all_sources) {
    if (input.sources[source].last_timestamp)
      end = std::max(end, std::optional(input.sources[source].get_end_time()));
  }
  return end;
}

bool is_late(const SourceState& source, SourceTime timestamp) {
  return timestamp < source.gap_until || timestamp <= source.last_timestamp;
}

/// The timestamps of a suspended channel have gone on, whatever time this leader has seen pass.
bool follows_suspension(const InputState& input, const Unit& unit) {
  const auto ranges = input.rejected | std::views::reverse;
  const auto last = std::ranges::find(ranges, unit.source, &RejectedRange::source);
  return last != ranges.end() && last->reason == RejectReason::suspended &&
         last->end_sequence == unit.sequence;
}

}  // namespace

Duration choose_timestamp_offset(const InputState& input, const Unit& first_unit, Duration requested_offset,
                                 Duration idle_time, const Unit* second_unit) {
  const std::optional<SourceTime> end = find_timeline_end(input);
  if (!end) return requested_offset;
  if (second_unit == nullptr) second_unit = &first_unit;
  const auto would_be_late = [&](const Unit& unit) {
    return is_late(input.sources[unit.source], unit.timestamp + input.timestamp_offset);
  };
  const SourceTime start = std::min(first_unit.timestamp, second_unit->timestamp);
  const SourceTime continued = start + input.timestamp_offset;
  if (!would_be_late(first_unit) && !would_be_late(*second_unit) && continued >= *end - session_spacing &&
      continued <= *end + std::min(idle_time + max_session_lead, max_timestamp_step)) {
    return input.timestamp_offset;
  }
  return *end + session_spacing - start;
}

std::optional<RejectReason> find_reject_reason(const InputState& input, const Unit& unit,
                                               Duration tolerated_step) {
  if (is_late(input.sources[unit.source], unit.timestamp)) return RejectReason::late;
  const std::optional<SourceTime> end = find_timeline_end(input);
  if ((end && unit.timestamp - *end > tolerated_step && !follows_suspension(input, unit)) ||
      std::chrono::abs(unit.timestamp.time_since_epoch()) > max_timestamp_magnitude) {
    return RejectReason::timestamp_jump;
  }
  if (unit.source == Source::video && !unit.has_flag(unit_flags::keyframe)) {
    if (input.gop_frame_count == 0) return RejectReason::missing_keyframe;
    if (input.gop_frame_count >= max_gop_frame_count || input.gop_size + unit.payload.size() > max_gop_size) {
      return RejectReason::keyframe_interval_too_long;
    }
  }
  return std::nullopt;
}

bool exceeds_bundle_audio(const UnitWindows& units, const Unit& packet) {
  size_t packet_count = 1;
  size_t size = packet.payload.size();
  for (Position position = units.audio.get_end(); position > units.audio.get_first(); ++packet_count) {
    const Unit& earlier = units.audio[--position].unit;
    if (earlier.timestamp + 2 * max_skew < packet.timestamp) break;
    size += earlier.payload.size();
  }
  return packet_count > max_bundle_packet_count || size > max_bundle_audio_size;
}

}  // namespace tracksplit
