#include "roles/merger/inherited_timeline.h"

#include "base/core/timing.h"
#include "roles/merger/input_opening.h"

namespace tracksplit {
namespace {

/// How long to wait for reference frames from the session's previous ingest, which may have failed too.
/// That ingest learns of the incarnation before the publisher does, and the wait adds to every viewer's gap.
constexpr Duration reference_timeout = 3 * default_timing.heartbeat_interval;
/// A replica that lacks more source time of the acknowledged units is outdated.
constexpr Duration max_replica_lag = 1s;

SourceTime find_reservation_end(SourceTime timestamp) {
  return SourceTime((timestamp.time_since_epoch() / timeline_reservation + 1) * timeline_reservation);
}

Error make_lost_quorum_error() {
  return {ErrorCode::incarnation_lost, "the incarnation has lost its quorum"};
}

}  // namespace

std::optional<Error> InheritedTimeline::follow_entry(const ChannelEntry& entry) {
  if (entry.session_id != entry_.session_id) references_ = {};
  entry_ = {.is_continuation = entry.timeline_start != ChannelId::none && entry.timeline_start != entry.id,
            .is_interrupted = entry.is_interrupted,
            .floor = entry.timeline_floor,
            .limit = entry.timeline_limit,
            .session_id = entry.session_id,
            .timestamp_offset = entry.timestamp_offset,
            .unconfirmed_predecessor = entry.unconfirmed_predecessor,
            .has_backup = !entry.backup_ingests.empty(),
            .previous_end = entry.previous_end};
  if (is_replaced_in_predecessor(log_.input.session_id)) return make_takeover_error();
  if (entry.is_interrupted) return make_lost_quorum_error();
  return std::nullopt;
}

void InheritedTimeline::handle_message(const ReferenceFrame& message) {
  if (has_video_started() || message.unit.source != Source::video) return;
  if (message.session_id != entry_.session_id) return;
  if (message.session_id == log_.input.session_id) {
    // The previous ingest also sends the frames that it never forwarded, which the session may publish here.
    if (message.unit.sequence >= log_.input.sources.video.next_sequence) return;
    references_.remove_frames_from(log_.input.sources.video.next_sequence);
  }
  references_.add_frame(message.unit, get_video_history_duration(log_.state.get_config().request.format));
  // A group of pictures can take longer than the timeout to arrive.
  reference_deadline_ = log_.runtime.now() + reference_timeout;
}

std::optional<Error> InheritedTimeline::find_refusal(const OpenInput& request) const {
  if (entry_.is_interrupted || log_.input.is_interrupted) return make_lost_quorum_error();
  if (request.is_probe) return std::nullopt;
  if (log_.input.is_ended && !log_.has_unit() && request.session.resumed_incarnation == log_.channel)
    return Error{ErrorCode::incarnation_lost, "the incarnation ended before its first unit"};
  if (is_replaced_in_predecessor(request.session.id)) return make_takeover_error();
  return std::nullopt;
}

std::optional<Error> InheritedTimeline::find_continuation_refusal(const OpenInput& request,
                                                                  bool has_publisher) const {
  if (!request.has_timestamp_offset && !request.is_continuation) return std::nullopt;
  if (log_.has_unit()) return make_takeover_error();
  if (!has_publisher) return std::nullopt;
  // One of the two is a delayed request, whose connection closes without a unit.
  // retry_after tells the ingest that this concerns only one session, and not the leader.
  return Error{ErrorCode::unavailable, "another session is about to publish",
               default_timing.get_min_jitter()};
}

void InheritedTimeline::start_stream(const OpenInput& request) {
  requested_offset_ =
      std::clamp(request.session.timestamp_offset, -max_timestamp_magnitude, max_timestamp_magnitude);
  reference_deadline_ = log_.runtime.now() + (request.has_timestamp_offset ? reference_timeout : 0us);
}

// A replica may be outdated, and an ingest cut off. If both lost the log at the same point, it stopped there.
bool InheritedTimeline::is_session_confirmed() const {
  if (entry_.unconfirmed_predecessor == ChannelId::none) return true;
  const auto& [video, audio] = entry_.previous_end.last_timestamps;
  return !entry_.has_backup && interrupted_session_ &&
         interrupted_session_->session_id == entry_.session_id &&
         std::max(video, audio) >= interrupted_session_->last_timestamp - max_replica_lag;
}

Duration InheritedTimeline::choose_first_offset(const Unit& first_unit) const {
  if (!entry_.floor) return requested_offset_;
  // Only the timeline's latest session keeps its offset. That of a replaced one would move time backwards.
  const bool is_latest = log_.input.session_id == entry_.session_id && is_session_confirmed();
  return is_latest ? entry_.timestamp_offset : *entry_.floor - first_unit.timestamp;
}

InheritedTimeline::SourceHistory InheritedTimeline::get_source_history(Source source) const {
  if (log_.input.session_id != entry_.session_id) return SourceHistory::unknown;
  const std::optional<SourceTime> running_end = get_previous_timestamp(get_other_source(source));
  if (running_end && get_previous_timestamp(source) < *running_end - source_silence_timeout)
    return SourceHistory::silent;
  const bool has_started = entry_.is_continuation && log_.input.sources[source].next_sequence > 0;
  return has_started ? SourceHistory::running : SourceHistory::unknown;
}

bool InheritedTimeline::log_references(const Unit& unit, const std::function<void()>& log_offset) {
  if (unit.source != Source::video || has_video_started()) return true;
  const Duration history_duration = get_video_history_duration(log_.state.get_config().request.format);
  const bool is_keyframe = unit.has_flag(unit_flags::keyframe);
  if ((!is_keyframe || history_duration > 0us) && log_.input.gop_frame_count == 0) {
    if (!has_references_of(unit.sequence)) return !is_awaiting_handover();
    const std::span<const Unit> frames = references_.find_frames_before(unit.sequence);
    if (is_awaiting_handover() && frames.front().timestamp + history_duration > unit.timestamp) return false;
    if (is_keyframe && frames.back().timestamp + history_duration < unit.timestamp) return true;
    log_offset();
    append_references(unit.sequence);
  }
  references_ = {};
  return true;
}

void InheritedTimeline::log_references_before_gap() {
  const InputState& input = log_.input;
  if (!has_video_started() && input.has_session_offset && input.gop_frame_count == 0 &&
      has_references_of(input.sources.video.next_sequence))
    append_references(input.sources.video.next_sequence);
}

void InheritedTimeline::append_references(uint64_t sequence) {
  const ReferenceFrames references = std::exchange(references_, {});
  for (Unit frame : references.find_frames_before(sequence)) {
    frame.flags |= unit_flags::decode_only;
    frame.timestamp += log_.input.timestamp_offset;
    log_.append_unit(std::move(frame), {});
  }
}

// A restarted encoder continues at the limit in the directory, even if this leader is only cut off. A limit
// that this leader has not seen yet is at least as high as the one that the first committed unit asked for.
bool InheritedTimeline::reserve_timestamp(SourceTime timestamp) {
  const std::optional<SourceTime> last_timestamp = log_.input.find_last_timestamp();
  if (timestamp <
      entry_.limit.value_or(last_timestamp ? find_reservation_end(*last_timestamp) : SourceTime::max()))
    return true;
  unreserved_timestamp_ = timestamp;
  return false;
}

void InheritedTimeline::record_commit(LogIndex commit_index) {
  if (!unit_index_ && log_.has_unit()) unit_index_ = log_.state.get_next_index() - 1;
  has_committed_unit_ = unit_index_ && *unit_index_ <= commit_index;
}

bool InheritedTimeline::describe_timeline(ChannelReport& report) const {
  const InputState& input = log_.input;
  report.is_interrupted = input.is_interrupted;
  if (!has_committed_unit_ ||
      (!input.sources.video.has_session_unit && !input.sources.audio.has_session_unit))
    return false;
  report.timeline_limit =
      find_reservation_end(*std::max(input.find_last_timestamp(), unreserved_timestamp_)) +
      timeline_reservation;
  report.session_id = input.session_id;
  report.timestamp_offset = input.timestamp_offset;
  return true;
}

}  // namespace tracksplit
