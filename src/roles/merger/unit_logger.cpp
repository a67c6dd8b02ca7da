#include "roles/merger/unit_logger.h"

#include <fmt/format.h>

#include "roles/merger/unit_rules.h"

namespace tracksplit {
namespace {

/// An encoder that reorders frames sends its video up to this much later than its audio.
constexpr Duration max_second_source_lag = 400ms;

bool continues_jump(SourceTime jump_timestamp, SourceTime timestamp) {
  return timestamp >= jump_timestamp && timestamp - jump_timestamp <= max_timestamp_step;
}

}  // namespace

UnitLogger::UnitLogger(const InputLog& log, DurableTimeline& timeline, GapLogger& gaps)
    : log_(log),
      timeline_(timeline),
      gaps_(gaps),
      last_unit_time_(log.runtime.now() - log.input.pause.idle_time) {
  update_rates();
}

void UnitLogger::start_stream(Duration requested_offset) {
  requested_offset_ = std::clamp(requested_offset, -max_timestamp_magnitude, max_timestamp_magnitude);
  second_source_deadline_.reset();
}

void UnitLogger::update_rates() {
  for (const Source source : all_sources) pacers_[source].set_rate(log_.state.get_config(), source);
}

bool UnitLogger::prepare_unit(const InputQueue& queue, bool is_complete) {
  const Unit& unit = queue.get_first_unit();
  if (!log_takeover_offset(queue, is_complete) || !check_inherited_jump(queue, is_complete)) return false;
  const TrackBuffers& buffers = log_.state.get_buffers();
  const uint64_t undecided_count =
      buffers.get_units()[unit.source].get_end() - buffers.get_min_watermark(unit.source);
  return pacers_[unit.source].try_admit(log_.runtime.now(), unit.get_duration(), undecided_count);
}

bool UnitLogger::log_takeover_offset(const InputQueue& queue, bool is_complete) {
  const Unit& first_unit = queue.get_first_unit();
  const Source second_source = get_other_source(first_unit.source);
  if (log_.input.has_session_offset || log_.input.is_paused(second_source)) return true;
  if (const Unit* second_unit = queue.find_next_unit(second_source)) {
    const bool is_related = first_unit.timestamp - second_unit->timestamp <= max_source_lag;
    log_timestamp_offset(first_unit, is_related ? second_unit : nullptr);
    return true;
  }
  if (!second_source_deadline_) second_source_deadline_ = log_.runtime.now() + max_second_source_lag;
  if (!is_complete && log_.runtime.now() < *second_source_deadline_) return false;
  // Video may need the whole timeout after this wait, for its first keyframe.
  if (second_source == Source::audio) gaps_.add_silence(second_source, max_second_source_lag);
  log_timestamp_offset(first_unit);
  return true;
}

void UnitLogger::log_timestamp_offset(const Unit& first_unit, const Unit* second_unit) {
  if (log_.input.has_session_offset) return;
  const std::optional<SourceTime> floor = timeline_.skip_to_floor(first_unit.timestamp);
  // The second source of an empty log may start earlier than the first.
  const Duration first_offset = floor ? *floor + max_source_lag - first_unit.timestamp : requested_offset_;
  log_.append(TimestampOffsetRecord{
      choose_timestamp_offset(log_.input, first_unit, first_offset, get_idle_time(), second_unit)});
}

Duration UnitLogger::get_tolerated_step() const { return max_timestamp_step + get_idle_time(); }

bool UnitLogger::check_inherited_jump(const InputQueue& queue, bool is_complete) {
  if (has_logged_unit_ || !log_.input.has_session_offset) return true;
  Unit unit = queue.get_first_unit();
  unit.timestamp += log_.input.timestamp_offset;
  if (find_reject_reason(log_.input, unit, get_tolerated_step()) != RejectReason::timestamp_jump) return true;
  if (const Unit* next = queue.find_next_unit(unit.source)) {
    if (continues_jump(queue.get_first_unit().timestamp, next->timestamp))
      jump_timestamps_[unit.source] = unit.timestamp;
    return true;
  }
  if (!jump_confirmation_deadline_) jump_confirmation_deadline_ = log_.runtime.now() + source_silence_timeout;
  return is_complete || log_.runtime.now() >= *jump_confirmation_deadline_;
}

std::optional<Error> UnitLogger::check_timestamp_order(const Unit& unit) const {
  const SourceState& state = log_.input.sources[unit.source];
  const std::optional<SourceTime> previous = state.last_timestamp;
  // An earlier session of this log only makes the unit late.
  if (!state.has_session_unit || unit.timestamp > previous) return std::nullopt;
  const auto to_published = [&](SourceTime time) {
    return (time - log_.input.timestamp_offset).time_since_epoch().count();
  };
  return Error{ErrorCode::timestamp_regression,
               fmt::format("timestamp_us={} of sequence={} is not after the previous timestamp_us={}",
                           to_published(unit.timestamp), unit.sequence, to_published(*previous))};
}

std::optional<RejectReason> UnitLogger::find_rejection(const Unit& unit) {
  // A second unit that continues from a rejected jump shows that the source's timeline really has moved.
  const auto jump = std::exchange(jump_timestamps_[unit.source], std::nullopt);
  const bool confirms_jump = jump && continues_jump(*jump, unit.timestamp);
  std::optional<RejectReason> reason =
      find_reject_reason(log_.input, unit, confirms_jump ? Duration::max() : get_tolerated_step());
  if (!reason && !timeline_.reserve_timestamp(unit.timestamp)) reason = RejectReason::timestamp_jump;
  if (!reason && unit.source == Source::audio &&
      exceeds_bundle_audio(log_.state.get_buffers().get_units(), unit))
    reason = RejectReason::audio_too_large;
  if (reason && (confirms_jump || reason == RejectReason::timestamp_jump))
    jump_timestamps_[unit.source] = unit.timestamp;
  return reason;
}

std::variant<UnitLogger::Outcome, Error> UnitLogger::log_unit(StampedUnit stamped) {
  Unit& unit = stamped.unit;
  log_timestamp_offset(unit);
  unit.timestamp += log_.input.timestamp_offset;
  if (auto error = check_timestamp_order(unit)) return std::move(*error);
  const Source source = unit.source;
  const SourceTime timestamp = unit.timestamp;
  const Duration elapsed = gaps_.record_arrival(source);
  if (const std::optional<RejectReason> reason = find_rejection(unit)) {
    log_.append(RejectionRecord{source, *reason});
    // No earlier frame can follow, so audio need not wait for the next keyframe.
    const std::optional<SourceTime> audio_timestamp = log_.input.sources.audio.last_timestamp;
    if (reason == RejectReason::missing_keyframe && audio_timestamp)
      gaps_.log_gap(source, std::min(timestamp, *audio_timestamp));
    return Outcome::rejected;
  }
  last_unit_time_ = log_.runtime.now();
  has_logged_unit_ = true;
  timeline_.log_loss_before_session(timestamp);
  log_.append_unit(std::move(unit), stamped.arrival);
  gaps_.log_gap_of_other_source(source, timestamp, elapsed);
  return Outcome::logged;
}

}  // namespace tracksplit
