#include "roles/merger/input_stream.h"

#include <fmt/format.h>

#include "base/core/timing.h"
#include "protocol/peer/operator_end.h"
#include "roles/merger/unit_rules.h"

namespace tracksplit {
namespace {

/// The publisher timeout while the timeline has no unit. It is short because the delayed request of a closed
/// connection may have opened the channel, and viewers would wait for a publisher that never connects.
constexpr Duration first_publisher_timeout = 5s;
/// A publisher that sends only heartbeats for this long loses its channel, and with it the reservation.
constexpr Duration idle_publisher_timeout = 5 * publisher_timeout;
/// A source counts as silent after the other has run alone for this long; for longer if it has not started.
constexpr Duration silence_timeout = 1s;
constexpr Duration start_timeout = 3s;
/// A pause of both sources adds at most this much to the silence of one.
constexpr Duration max_silence_step = 100ms;
/// How far a gap stays behind the running source, so that the silent one can resume with a little lag.
constexpr Duration gap_margin = 200ms;
/// A source that keeps arriving may lag this far, which bounds the buffered units of the other.
constexpr Duration max_source_lag = 10s;
/// How long to wait for reference frames from the session's previous ingest, which may have failed too.
/// That ingest learns of the incarnation before the publisher does, and the wait adds to every viewer's gap.
constexpr Duration reference_timeout = 3 * default_timing.heartbeat_interval;
/// An encoder that reorders frames sends its video up to this much later than its audio.
constexpr Duration max_video_lag = 400ms;
/// Covers a commit and the round trip to a distant publisher.
constexpr Duration overlap_timeout = silence_timeout / 2;
/// The source time of the waiting units from which a session counts as behind its source.
constexpr Duration min_backlog = 250ms;
/// A replica that lacks more source time of the acknowledged units is outdated.
constexpr Duration max_replica_lag = 1s;
/// A waiting backup repeats its request far more often.
constexpr Duration backup_timeout = default_timing.close_timeout;
/// InputProgress::replicated_end advances in such steps, so that most acknowledgements need no extension.
constexpr uint64_t min_replicated_unit_count = 16;

Source get_other_source(Source source) { return source == Source::video ? Source::audio : Source::video; }

/// True if the previous leader has kept a gap of `source` at gap_margin behind the other source. The gap for
/// the last unit of that one may not have been replicated.
bool is_logged_as_silent(const InputState& input, const ChannelConfig& config, Source source) {
  const Source other = get_other_source(source);
  const SourceState& state = input.sources[source];
  if (!input.sources[other].has_session_unit || state.gap_until <= state.last_timestamp) return false;
  const SourceTime expected_until = *input.sources[other].last_timestamp - gap_margin;
  return state.gap_until <= expected_until &&
         state.gap_until >= expected_until - 2 * config.request.rates[other].unit_interval;
}

bool continues_jump(SourceTime jump_timestamp, SourceTime timestamp) {
  return timestamp >= jump_timestamp && timestamp - jump_timestamp <= max_timestamp_step;
}

SourceTime find_reservation_end(SourceTime timestamp) {
  return SourceTime((timestamp.time_since_epoch() / timeline_reservation + 1) * timeline_reservation);
}

}  // namespace

InputStream::InputStream(Runtime& runtime, ChannelId channel, const MergeState& state,
                         std::function<void(Record)> append, const Timing& links)
    : runtime_(runtime),
      channel_(channel),
      state_(state),
      input_(state.get_input()),
      append_(std::move(append)),
      last_unit_time_(runtime.now() - input_.pause.idle_time),
      pause_timer_(input_.pause, runtime.get_observed_time()),
      link_timing_(links),
      takeover_(runtime.get_observed_time(), links) {
  for (const Source source : all_sources) {
    activity_[source].pacer = BacklogPacer(state.get_config(), source);
    if (is_logged_as_silent(input_, state.get_config(), source))
      activity_[source].silence = idle_publisher_timeout;
  }
}

InputStream::~InputStream() {
  constexpr const char* reason = "the channel leader has changed";
  disconnect_ingest(ErrorCode::unavailable, reason);
  for (const PendingTakeover& takeover : pending_takeovers_)
    takeover.link->send(CloseStream{takeover.request.stream, {ErrorCode::unavailable, reason}});
}

void InputStream::close_previous_stream() {
  if (!previous_) return;
  previous_->link->send(
      CloseStream{previous_->stream, {ErrorCode::replaced, "the session has a newer connection"}});
  previous_.reset();
}

void InputStream::disconnect_ingest(ErrorCode code, std::string message) {
  close_previous_stream();
  if (!publisher_) return;
  publisher_->link->send(CloseStream{publisher_->stream, {code, std::move(message)}});
  publisher_.reset();
}

// A takeover is final, so its stream must first stay open for a moment. A link that was cut off can deliver
// the request of an encoder that has exited since, directly followed by the close of its stream.
void InputStream::handle_message(Link& link, const OpenInput& message) {
  const bool replaces_sender = publisher_ && has_logged_unit_ && message.session.id != input_.session_id &&
                               message.session.resumed_incarnation == ChannelId::none && !message.is_backup &&
                               !message.is_continuation && !message.has_timestamp_offset;
  if (!replaces_sender && (pending_takeovers_.empty() || message.session.id == input_.session_id))
    return open_input(link, message);
  pending_takeovers_.push_back(
      {&link, message, runtime_.now() + default_timing.heartbeat_interval + link.get_round_trip_time()});
}

void InputStream::open_input(Link& link, const OpenInput& message) {
  const PublisherSession& session = message.session;
  const auto refuse = [&](ErrorCode code, const char* text) {
    link.send(CloseStream{message.stream, {code, text}});
  };
  const bool is_later_attempt = session.id == input_.session_id && session.attempt > highest_attempt_;
  const bool is_same_attempt = session.id == input_.session_id && session.attempt == highest_attempt_;
  const bool is_continuation = message.has_timestamp_offset || message.is_continuation;
  std::optional<SessionChange> session_change;
  if (timeline_.is_interrupted || input_.is_interrupted)
    return refuse(ErrorCode::incarnation_lost, "the incarnation has lost its quorum");
  if (message.is_probe && input_.is_ended) return refuse(ErrorCode::channel_ended, "the stream has ended");
  if (message.is_probe) return refuse(ErrorCode::invalid_request, "the stream has not ended");
  if (input_.is_ended && !has_unit() && session.resumed_incarnation == channel_)
    return refuse(ErrorCode::incarnation_lost, "the incarnation ended before its first unit");
  if (is_replaced_in_predecessor(session.id))
    return refuse(ErrorCode::replaced, "another publisher has taken the channel over");
  if (session.id == input_.session_id) {
    if (session.attempt < highest_attempt_)
      return refuse(ErrorCode::replaced, "the session has a newer connection");
    // The answer waits for the commit of this record, which proves that this merger still leads. A former
    // leader could otherwise report less progress than its successor has acknowledged.
    append_(BarrierRecord{});
  } else if (session.resumed_incarnation == channel_ && input_.is_session_unknown(session.id)) {
    if (input_.is_ended) return refuse(ErrorCode::incarnation_lost, "the log has lost the session");
    return refuse(ErrorCode::unavailable, "a later leader has accepted the session");
  } else if (input_.is_ended) {
    if (timeline_.is_ended_by_operator)
      return link.send(CloseStream{message.stream, make_operator_end_error()});
    return refuse(ErrorCode::channel_ended, "the stream has ended");
  } else if (session.resumed_incarnation == channel_ || input_.has_replaced_session(session.id) ||
             (is_continuation && has_unit())) {
    return refuse(ErrorCode::replaced, "another publisher has taken the channel over");
  } else if (is_continuation && publisher_) {
    // One of the two is a delayed request, whose connection closes without a unit.
    // retry_after tells the ingest that this concerns only one session, and not the leader.
    return link.send(CloseStream{
        message.stream,
        {ErrorCode::unavailable, "another session is about to publish", default_timing.get_min_jitter()}});
  } else if (timeline_.is_continuation && !timeline_.floor && !message.has_timestamp_offset && !has_unit()) {
    // The earlier incarnation failed before it reported a unit, so this session needs a new timeline.
    disconnect_ingest(ErrorCode::replaced, "a newer connection publishes this channel");
    end_stream();
    return refuse(ErrorCode::channel_ended, "the stream has ended");
  } else if (message.is_backup && !message.has_timestamp_offset &&
             (input_.session_id != 0 || timeline_.floor) &&
             !takeover_.allows_takeover(runtime_.get_observed_time())) {
    last_backup_request_time_ = backup_request_times_[link.get_peer()] = runtime_.get_observed_time();
    if (message.has_new_input) takeover_.record_backup_input(*last_backup_request_time_);
    return link.send(InputOccupied{message.stream, takeover_.is_takeover_near(*last_backup_request_time_),
                                   has_backlog() || takeover_.is_session_silent(*last_backup_request_time_)});
  } else {
    session_change = describe_session_change(message);
    append_(SessionRecord{session.id, session.first_sequence});
    // A backup probably lacks a source that has long been silent, and waiting for it would stall the output.
    for (const Source source : all_sources) {
      if (!message.is_backup || activity_[source].silence <= start_timeout) activity_[source].silence = 0us;
    }
  }

  std::optional<Publisher> previous =
      is_later_attempt ? std::exchange(publisher_, std::nullopt) : std::nullopt;
  // With an equal attempt, this request may be a delayed one from a closed link. The stream that it replaces
  // gets `unavailable`, so that its ingest opens it again.
  if (is_same_attempt) disconnect_ingest(ErrorCode::unavailable, "the input was opened again");
  disconnect_ingest(ErrorCode::replaced, "a newer connection publishes this channel");
  if (!input_.is_ended) {
    end_reason_.clear();
  } else if (!end_cause_ && !get_end_reason().empty()) {
    // Only the previous connection knows why the stream has ended, and the directory has no shed_reason yet.
    end_cause_ = {.code = ErrorCode::capacity_exhausted, .message = get_end_reason()};
  }
  highest_attempt_ = session.attempt;
  takeover_ = TakeoverPolicy(runtime_.get_observed_time(), link_timing_);
  publisher_.emplace(Publisher{
      .link = &link,
      .stream = message.stream,
      .is_backup = message.is_backup,
      .requested_offset =
          std::clamp(session.timestamp_offset, -max_timestamp_magnitude, max_timestamp_magnitude),
      .reference_deadline = runtime_.now() + (message.has_timestamp_offset ? reference_timeout : 0us),
      .next_sequence = {input_.sources.video.next_sequence, input_.sources.audio.next_sequence},
      .session_change = std::move(session_change)});
  if (previous) {
    previous_ = {previous->link, previous->stream, runtime_.now() + overlap_timeout};
    publisher_->next_sequence = previous->next_sequence;
    publisher_->waiting_units = std::move(previous->waiting_units);
    publisher_->arrivals = std::move(previous->arrivals);
    publisher_->waiting_suspensions = std::move(previous->waiting_suspensions);
  }
  queue_progress();
}

std::optional<SessionChange> InputStream::describe_session_change(const OpenInput& message) const {
  if (input_.session_id == 0) return std::nullopt;
  const auto range_count =
      std::min<ptrdiff_t>(std::ssize(input_.rejected), CarriedUnits::max_rejected_range_count);
  return SessionChange{
      .stream = message.stream,
      .previous_session_id = input_.session_id,
      .previous_end = {input_.sources.video.next_sequence, input_.sources.audio.next_sequence},
      .previous_rejected = {input_.rejected.end() - range_count, input_.rejected.end()},
      .first_sequence = message.session.first_sequence};
}

void InputStream::handle_message(Link& /*link*/, const ReferenceFrame& message) {
  if (has_video_started() || message.unit.source != Source::video) return;
  if (message.session_id != timeline_.session_id) return;
  if (message.session_id == input_.session_id) {
    // The previous ingest also sends the frames that it never forwarded, which the session may publish here.
    if (message.unit.sequence >= input_.sources.video.next_sequence) return;
    references_.remove_frames_from(input_.sources.video.next_sequence);
  }
  references_.add_frame(message.unit, get_video_history_duration(state_.get_config().request.format));
  // A group of pictures can take longer than the timeout to arrive.
  if (publisher_) publisher_->reference_deadline = runtime_.now() + reference_timeout;
}

bool InputStream::accept_input(const Link& link, const StreamKey& stream) {
  const bool is_previous = publisher_ && previous_ && previous_->link == &link && previous_->stream == stream;
  if (!(is_previous || is_current(link, stream)) || publisher_->is_ending || input_.is_ended) return false;
  if (!is_previous) close_previous_stream();
  return true;
}

void InputStream::handle_message(Link& link, InputUnit message) {
  if (!accept_input(link, message.stream)) return;
  const Unit& unit = message.unit;
  if (unit.source > Source::audio || !state_.get_config().request.rates[unit.source].is_present()) {
    return disconnect_ingest(ErrorCode::invalid_request,
                             fmt::format("the channel has no source {}", to_integer(unit.source)));
  }
  uint64_t& next_sequence = publisher_->next_sequence[unit.source];
  if (unit.sequence < next_sequence) return;
  if (unit.sequence > next_sequence) {
    return disconnect_ingest(ErrorCode::sequence_gap, fmt::format("sequence={} skips expected sequence={}",
                                                                  unit.sequence, next_sequence));
  }
  if (publisher_->waiting_units.size() > input_window_unit_count) {
    return disconnect_ingest(ErrorCode::unavailable, "the ingest exceeded its input window");
  }
  ++next_sequence;
  publisher_->waiting_units.push_back(std::move(message.unit));
  publisher_->arrivals.push_back(message.arrival);
}

void InputStream::handle_message(Link& link, const SuspendInput& message) {
  if (!accept_input(link, message.stream)) return;
  for (const Source source : all_sources) {
    uint64_t& next_sequence = publisher_->next_sequence[source];
    if (message.first_sequence[source] > next_sequence) {
      return disconnect_ingest(ErrorCode::sequence_gap,
                               fmt::format("first_sequence={} skips expected sequence={}",
                                           message.first_sequence[source], next_sequence));
    }
    next_sequence = std::max(next_sequence, message.end_sequence[source]);
  }
  if (publisher_->waiting_suspensions.size() > input_window_unit_count)
    return disconnect_ingest(ErrorCode::unavailable, "the ingest exceeded its input window");
  publisher_->waiting_suspensions.push_back(
      {publisher_->waiting_units.get_end(), {message.end_sequence, message.reason}});
}

void InputStream::handle_message(Link& link, const InputDeferred& message) {
  if (is_current(link, message.stream)) takeover_.record_backpressure(runtime_.get_observed_time());
}

void InputStream::handle_message(Link& link, const EndInput& message) {
  if (!is_current(link, message.stream)) return;
  publisher_->is_ending = true;
  if (!message.reason.empty()) end_reason_ = message.reason;
}

void InputStream::close(const Link& link, const StreamKey& stream) {
  if (is_current(link, stream)) publisher_.reset();
  std::erase_if(pending_takeovers_, [&](const PendingTakeover& takeover) {
    return takeover.link == &link && takeover.request.stream == stream;
  });
}

void InputStream::close_all(const Link& link) {
  if (previous_ && previous_->link == &link) previous_.reset();
  if (publisher_ && publisher_->link == &link) publisher_.reset();
  std::erase_if(pending_takeovers_, [&](const PendingTakeover& takeover) { return takeover.link == &link; });
}

void InputStream::admit_units() {
  if (!publisher_ || input_.is_ended || awaits_session_confirmation()) return;
  const LogIndex next_index = state_.get_next_index();
  auto& units = publisher_->waiting_units;
  const auto is_due = [&](const Unit& unit) {
    const TrackBuffers& buffers = state_.get_buffers();
    return activity_[unit.source].pacer.try_admit(
        runtime_.now(), unit.get_duration(),
        buffers.get_units()[unit.source].get_end() - buffers.get_min_watermark(unit.source));
  };
  log_due_suspensions();
  while (!units.empty() && log_takeover_offset() && log_references(units.front()) && check_inherited_jump() &&
         is_due(units.front())) {
    takeover_.record_unit(units.front(), runtime_.get_observed_time());
    if (!admit_unit(std::move(units.front()))) return;
    units.pop_front();
    publisher_->arrivals.pop_front();
    log_due_suspensions();
  }
  if (units.empty() && publisher_->is_ending && !is_successor_waiting()) append_(EndRecord{});
  if (state_.get_next_index() != next_index) queue_progress();
}

void InputStream::log_due_suspensions() {
  auto& suspensions = publisher_->waiting_suspensions;
  for (; !suspensions.empty() && suspensions.front().first <= publisher_->waiting_units.get_first();
       suspensions.pop_front()) {
    append_(std::move(suspensions.front().second));
    if (!input_.suspension_reason.empty()) log_gaps_after_last_units();
  }
}

bool InputStream::has_backlog() const {
  if (!publisher_ || publisher_->waiting_units.empty()) return false;
  const auto& units = publisher_->waiting_units;
  return units[units.get_end() - 1].timestamp - units.front().timestamp >= min_backlog;
}

bool InputStream::is_successor_waiting() const {
  return publisher_->is_backup && end_reason_.empty() && last_backup_request_time_ &&
         runtime_.get_observed_time() - *last_backup_request_time_ < takeover_.get_timeout();
}

// A replica may be outdated, and an ingest cut off. If both lost the log at the same point, it stopped there.
bool InputStream::is_session_confirmed() const {
  if (timeline_.unconfirmed_predecessor == ChannelId::none) return true;
  const auto& [video, audio] = timeline_.previous_end.last_timestamps;
  return !timeline_.has_backup && interrupted_session_ &&
         interrupted_session_->session_id == timeline_.session_id &&
         std::max(video, audio) >= interrupted_session_->last_timestamp - max_replica_lag;
}

bool InputStream::awaits_session_confirmation() const {
  return !is_session_confirmed() && !input_.has_session_offset &&
         runtime_.now() < publisher_->reference_deadline;
}

void InputStream::log_timestamp_offset(const Unit& first_unit) {
  if (input_.has_session_offset) return;
  Duration offset = publisher_->requested_offset;
  if (timeline_.floor) {
    // Only the timeline's latest session keeps its offset. That of a replaced one would move time backwards.
    const bool is_latest = input_.session_id == timeline_.session_id && is_session_confirmed();
    offset = is_latest ? timeline_.timestamp_offset : *timeline_.floor - first_unit.timestamp;
  }
  append_(TimestampOffsetRecord{
      choose_timestamp_offset(input_, first_unit, offset, runtime_.now() - last_unit_time_)});
}

bool InputStream::log_takeover_offset() {
  const auto& units = publisher_->waiting_units;
  if (input_.has_session_offset || units.front().source != Source::audio || input_.is_paused(Source::video))
    return true;
  for (uint64_t index = units.get_first(); index < units.get_end(); ++index) {
    if (units[index].source != Source::video) continue;
    const Duration lag = units.front().timestamp - units[index].timestamp;
    if (lag > 0us && lag <= max_source_lag) log_timestamp_offset(units[index]);
    return true;
  }
  std::optional<Instant>& deadline = publisher_->first_frame_deadline;
  if (!deadline) deadline = runtime_.now() + max_video_lag;
  return publisher_->is_ending || runtime_.now() >= *deadline;
}

bool InputStream::log_references(const Unit& unit) {
  if (unit.source != Source::video || has_video_started()) return true;
  const Duration history_duration = get_video_history_duration(state_.get_config().request.format);
  const bool is_keyframe = unit.has_flag(unit_flags::keyframe);
  if ((!is_keyframe || history_duration > 0us) && input_.gop_frame_count == 0) {
    const bool is_due = runtime_.now() >= publisher_->reference_deadline;
    if (!has_references_of(unit.sequence)) return is_due;
    const std::span<const Unit> frames = references_.find_frames_before(unit.sequence);
    if (!is_due && frames.front().timestamp + history_duration > unit.timestamp) return false;
    if (is_keyframe && frames.back().timestamp + history_duration < unit.timestamp) return true;
    log_timestamp_offset(unit);
    append_references(unit.sequence);
  }
  references_ = {};
  return true;
}

void InputStream::append_references(uint64_t sequence) {
  const ReferenceFrames references = std::exchange(references_, {});
  for (Unit frame : references.find_frames_before(sequence)) {
    frame.flags |= unit_flags::decode_only;
    frame.timestamp += input_.timestamp_offset;
    append_(UnitRecord{state_.get_buffers().get_units().video.get_end(), std::move(frame)});
  }
}

Duration InputStream::get_tolerated_step() const {
  return max_timestamp_step + (runtime_.now() - last_unit_time_);
}

bool InputStream::check_inherited_jump() {
  if (has_logged_unit_ || !input_.has_session_offset) return true;
  const auto& units = publisher_->waiting_units;
  Unit unit = units.front();
  unit.timestamp += input_.timestamp_offset;
  if (find_reject_reason(input_, unit, get_tolerated_step()) != RejectReason::timestamp_jump) return true;
  for (uint64_t index = units.get_first() + 1; index < units.get_end(); ++index) {
    if (units[index].source != unit.source) continue;
    if (continues_jump(units.front().timestamp, units[index].timestamp))
      activity_[unit.source].jump_timestamp = unit.timestamp;
    return true;
  }
  if (!jump_confirmation_deadline_) jump_confirmation_deadline_ = runtime_.now() + silence_timeout;
  return publisher_->is_ending || runtime_.now() >= *jump_confirmation_deadline_;
}

bool InputStream::check_timestamp_order(const Unit& unit) {
  const SourceState& state = input_.sources[unit.source];
  // An earlier session of this log only makes the unit late.
  if (state.last_timestamp && !state.has_session_unit) return true;
  const std::optional<SourceTime> previous =
      state.last_timestamp ? state.last_timestamp : timeline_.previous_end.last_timestamps[unit.source];
  if (unit.timestamp > previous) return true;
  const auto to_published = [&](SourceTime time) {
    return (time - input_.timestamp_offset).time_since_epoch().count();
  };
  disconnect_ingest(ErrorCode::timestamp_regression,
                    fmt::format("timestamp_us={} of sequence={} is not after the previous timestamp_us={}",
                                to_published(unit.timestamp), unit.sequence, to_published(*previous)));
  return false;
}

bool InputStream::admit_unit(Unit unit) {
  log_timestamp_offset(unit);
  unit.timestamp += input_.timestamp_offset;
  if (!check_timestamp_order(unit)) return false;
  const Source source = unit.source;
  const SourceTime timestamp = unit.timestamp;

  // A second unit that continues from a rejected jump shows that the source's timeline really has moved.
  SourceActivity& activity = activity_[source];
  const auto jump = std::exchange(activity.jump_timestamp, std::nullopt);
  const bool confirms_jump = jump && continues_jump(*jump, timestamp);
  const Instant now = runtime_.now();
  const Duration tolerated_step = confirms_jump ? Duration::max() : get_tolerated_step();
  const Duration elapsed = now - std::exchange(activity.last_arrival_time, now);
  activity.silence = 0us;

  std::optional<RejectReason> reason = find_reject_reason(input_, unit, tolerated_step);
  if (!reason && timestamp >= get_timestamp_limit()) {
    reason = RejectReason::timestamp_jump;
    unreserved_timestamp_ = timestamp;
  }
  if (!reason && source == Source::audio && exceeds_bundle_audio(state_.get_buffers().get_units(), unit))
    reason = RejectReason::audio_too_large;
  if (reason) {
    if (confirms_jump || reason == RejectReason::timestamp_jump) activity.jump_timestamp = timestamp;
    append_(RejectionRecord{source, *reason});
    // No earlier frame can follow, so audio need not wait for the next keyframe.
    const std::optional<SourceTime> audio_timestamp = input_.sources.audio.last_timestamp;
    if (reason == RejectReason::missing_keyframe && audio_timestamp)
      log_gap(source, std::min(timestamp, *audio_timestamp));
    return true;
  }
  last_unit_time_ = now;
  has_logged_unit_ = true;
  pause_timer_.record_unit();
  append_(UnitRecord{state_.get_buffers().get_units()[source].get_end(), std::move(unit),
                     publisher_->arrivals.front()});
  log_gap_of_other_source(source, timestamp, elapsed);
  return true;
}

// A restarted encoder continues at the limit in the directory, even if this leader is only cut off. A limit
// that this leader has not seen yet is at least as high as the one that the first committed unit asked for.
SourceTime InputStream::get_timestamp_limit() const {
  if (timeline_.limit) return *timeline_.limit;
  return has_unit() ? find_reservation_end(*get_last_timestamp()) : SourceTime::max();
}

Duration InputStream::get_silence_timeout(Source source) const {
  if (input_.sources[source].has_session_unit) return silence_timeout;
  const auto& previous = timeline_.previous_end.last_timestamps;
  const std::optional<SourceTime> running_end = previous[get_other_source(source)];
  const bool is_continued = input_.session_id == timeline_.session_id;
  const bool was_silent = is_continued && running_end && previous[source] < *running_end - silence_timeout;
  const bool has_started =
      is_continued && timeline_.is_continuation && input_.sources[source].next_sequence > 0;
  // The encoder of a backup is already running, and so are the viewers of the session that it replaces.
  const bool is_backup_takeover =
      publisher_->is_backup &&
      (timeline_.floor ||
       (!input_.replaced_session_ids.empty() && input_.sources[source].get_end_time() != SourceTime::min()));
  // A gap ends the wait for the reference frames.
  if (!(was_silent || has_started || is_backup_takeover) || runtime_.now() < publisher_->reference_deadline)
    return start_timeout;
  // The silence continues from the previous incarnation until a unit arrives, even a rejected one.
  return was_silent && activity_[source].last_arrival_time == Instant() ? 0us : silence_timeout;
}

void InputStream::log_gap_of_other_source(Source source, SourceTime timestamp, Duration elapsed) {
  const Source other = get_other_source(source);
  const SourceState& other_state = input_.sources[other];
  Duration& silence = activity_[other].silence;
  silence +=
      std::min(elapsed, std::max(max_silence_step, state_.get_config().request.rates[source].unit_interval));
  // A source with a low rate is not silent between two of its units.
  const bool is_silent = silence > std::max(get_silence_timeout(other),
                                            2 * state_.get_config().request.rates[other].unit_interval);
  if (!is_silent && !other_state.last_timestamp) return;
  log_gap(other, timestamp - (is_silent ? gap_margin : max_source_lag));
}

// The last unit's duration rules out nothing: the next unit may start before that has passed.
void InputStream::log_gap(Source source, SourceTime until) {
  const SourceState& state = input_.sources[source];
  if (until > state.gap_until && until > state.last_timestamp) append_gap(source, until);
}

void InputStream::append_gap(Source source, SourceTime until) {
  const bool keeps_frames = source == Source::video;
  // References cannot follow the first bundle without video, so a video that has paused gets them now.
  if (keeps_frames && !has_video_started() && input_.has_session_offset && input_.gop_frame_count == 0 &&
      has_references_of(input_.sources.video.next_sequence))
    append_references(input_.sources.video.next_sequence);
  append_(GapRecord{source, until, keeps_frames});
}

void InputStream::queue_progress() {
  PublishProgress progress{
      .next_sequence = {input_.sources.video.next_sequence, input_.sources.audio.next_sequence},
      .timestamp_offset = input_.timestamp_offset,
      .is_ended = input_.is_ended};
  for (const RejectedRange& range : input_.rejected) {
    if (range.end_sequence > publisher_->reported_sequence[range.source]) progress.rejected.push_back(range);
  }
  publisher_->reported_sequence = progress.next_sequence;
  publisher_->uncommitted.push_back({state_.get_next_index() - 1, std::move(progress)});
}

void InputStream::acknowledge_units(LogIndex commit_index, LogIndex replicated_index) {
  if (!unit_index_ && has_unit()) unit_index_ = state_.get_next_index() - 1;
  has_committed_unit_ = unit_index_ && *unit_index_ <= commit_index;
  if (!publisher_) return;
  auto& uncommitted = publisher_->uncommitted;
  while (!uncommitted.empty() && uncommitted.front().first <= commit_index) {
    auto [index, progress] = std::move(uncommitted.front());
    uncommitted.pop_front();
    if (publisher_->unreplicated_index <= replicated_index) {
      publisher_->unreplicated_index = index;
      publisher_->replicated_end = std::exchange(publisher_->unreplicated_end, progress.next_sequence);
    }
    const bool is_superseded = !uncommitted.empty() && uncommitted.front().first <= commit_index;
    if (!is_superseded || !progress.rejected.empty()) {
      if (const auto change = std::exchange(publisher_->session_change, std::nullopt))
        publisher_->link->send(*change);
      std::optional<Error> cause = progress.is_ended ? end_cause_ : std::nullopt;
      publisher_->link->send(InputProgress{publisher_->stream, std::move(progress), std::move(cause),
                                           describe_suspension(), take_replicated_end()});
    }
  }
}

PerSource<uint64_t> InputStream::take_replicated_end() {
  const PerSource<uint64_t>& end = publisher_->replicated_end;
  if (end.video + end.audio - publisher_->announced_unit_count < min_replicated_unit_count) return {};
  publisher_->announced_unit_count = end.video + end.audio;
  return end;
}

std::optional<InputSuspension> InputStream::describe_suspension() const {
  if (input_.suspension_reason.empty()) return std::nullopt;
  return InputSuspension{input_.suspension_reason, runtime_.now() - last_unit_time_};
}

void InputStream::handle_tick() {
  for (; !pending_takeovers_.empty() && runtime_.now() >= pending_takeovers_.front().deadline;
       pending_takeovers_.pop_front())
    open_input(*pending_takeovers_.front().link, pending_takeovers_.front().request);
  if (previous_ && (!publisher_ || runtime_.now() >= previous_->deadline)) close_previous_stream();
  const Instant now = runtime_.get_observed_time();
  // A suspended session has not stopped, so no backup replaces it.
  const bool is_suspended = publisher_ && !input_.suspension_reason.empty();
  if (is_suspended) takeover_ = TakeoverPolicy(now, link_timing_);
  if (input_.is_ended) return;

  // While logged units await their commit, the next ones may wait in the ingest.
  const bool is_input_waiting = publisher_ && (!publisher_->waiting_units.empty() ||
                                               (has_logged_unit_ && !publisher_->uncommitted.empty()));
  if (is_input_waiting) takeover_.record_backpressure(now);
  pause_timer_.advance_time(now, has_publisher(), is_input_waiting);
  const PauseRecord pause = pause_timer_.get_pause();
  const bool is_under_way = has_unit() || timeline_.expects_publisher;
  if (pause.absence_time > (is_under_way ? publisher_timeout : first_publisher_timeout)) return end_stream();
  if (pause.idle_time > idle_publisher_timeout) {
    end_cause_ = {
        .code = ErrorCode::channel_ended,
        .message = fmt::format("the channel has had no unit for {} s", idle_publisher_timeout / 1s)};
    return end_stream();
  }
  if (pause.idle_time > publisher_timeout) log_gaps_after_last_units();
  // Each record would cost the overloaded mergers of a suspended channel a commit.
  if (is_under_way && (!is_suspended || input_.pause.absence_time > 0us) &&
      pause_timer_.is_record_due(input_.pause))
    append_(pause);
}

void InputStream::log_gaps_after_last_units() {
  for (const Source source : all_sources) {
    const std::optional<SourceTime> last_timestamp = input_.sources[source].last_timestamp;
    if (!last_timestamp) continue;
    const Source other = get_other_source(source);
    const SourceTime until = *last_timestamp + max_skew + 1us;
    if (until > input_.sources[other].gap_until) append_gap(other, until);
  }
}

void InputStream::end_stream() {
  if (input_.is_ended) return;
  append_(EndRecord{.is_interrupted = timeline_.is_interrupted});
  if (publisher_) queue_progress();
}

void InputStream::follow_entry(const ChannelEntry& entry) {
  if (entry.session_id != timeline_.session_id) references_ = {};
  pause_timer_.follow_hold_version(entry.hold_version);
  // The backups of the previous leader are about to ask this one.
  if (!std::exchange(has_entry_, true)) {
    for (const NodeId ingest : entry.backup_ingests)
      backup_request_times_[ingest] = runtime_.get_observed_time();
    // A successor's entry does not list the backups that reach it.
    if (!entry.backup_ingests.empty() || entry.follows_interruption)
      last_backup_request_time_ = runtime_.get_observed_time();
  }
  timeline_ = {.is_continuation = entry.timeline_start != ChannelId::none && entry.timeline_start != entry.id,
               .is_interrupted = entry.is_interrupted,
               .is_ended_by_operator = entry.is_ended_by_operator,
               .expects_publisher =
                   entry.follows_interruption || (entry.config && entry.config->is_created_by_operator),
               .floor = entry.timeline_floor,
               .limit = entry.timeline_limit,
               .session_id = entry.session_id,
               .timestamp_offset = entry.timestamp_offset,
               .unconfirmed_predecessor = entry.unconfirmed_predecessor,
               .has_backup = !entry.backup_ingests.empty(),
               .previous_end = entry.previous_end};
  if (is_replaced_in_predecessor(input_.session_id))
    disconnect_ingest(ErrorCode::replaced, "another publisher has taken the channel over");
  if (!entry.shed_reason.empty())
    end_cause_ = {.code = ErrorCode::capacity_exhausted, .message = entry.shed_reason};
  for (const Source source : all_sources) activity_[source].pacer.set_rate(state_.get_config(), source);
  if (entry.is_interrupted)
    disconnect_ingest(ErrorCode::incarnation_lost, "the incarnation has lost its quorum");
}

void InputStream::describe_timeline(ChannelReport& report) const {
  report.is_interrupted = input_.is_interrupted;
  if (input_.is_ended) report.end_reason = get_end_reason();
  if (!has_committed_unit_ ||
      (!input_.sources.video.has_session_unit && !input_.sources.audio.has_session_unit))
    return;
  report.timeline_limit =
      find_reservation_end(*std::max(get_last_timestamp(), unreserved_timestamp_)) + timeline_reservation;
  report.session_id = input_.session_id;
  report.timestamp_offset = input_.timestamp_offset;
  for (const auto& [ingest, time] : backup_request_times_) {
    if (runtime_.get_observed_time() - time < backup_timeout) report.backup_ingests.push_back(ingest);
  }
}

}  // namespace tracksplit
