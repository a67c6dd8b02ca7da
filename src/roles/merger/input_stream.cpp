#include "roles/merger/input_stream.h"

#include <fmt/format.h>

#include "roles/merger/input_opening.h"

namespace tracksplit {
namespace {

/// The publisher timeout while the timeline has no unit. It is short because the delayed request of a closed
/// connection may have opened the channel, and viewers would wait for a publisher that never connects.
constexpr Duration first_publisher_timeout = 5s;
/// A publisher that sends only heartbeats for this long loses its channel, and with it the reservation.
constexpr Duration idle_publisher_timeout = 5 * publisher_timeout;
/// Covers a commit and the round trip to a distant publisher.
constexpr Duration overlap_timeout = source_silence_timeout / 2;
/// The source time of the waiting units from which a session counts as behind its source.
constexpr Duration min_backlog = 250ms;

Error make_replacement_error() { return {ErrorCode::replaced, "a newer connection publishes this channel"}; }

}  // namespace

InputStream::InputStream(Runtime& runtime, ChannelId channel, Term term, const MergeState& state,
                         std::function<void(Record)> append, const Timing& links)
    : log_{runtime, channel, term, state, std::move(append)},
      replay_(log_, timeline_, gaps_, links),
      backups_(runtime.get_observed_time(), links),
      pause_timer_(input_.pause, runtime.get_observed_time()) {}

InputStream::~InputStream() {
  const Error error{ErrorCode::unavailable, "the channel leader has changed"};
  disconnect_ingest(error);
  waiting_.refuse_streams(error);
}

void InputStream::close_previous_stream() {
  if (previous_) std::exchange(previous_, std::nullopt)->route.close(make_newer_connection_error());
}

void InputStream::disconnect_ingest(Error error) {
  close_previous_stream();
  if (publisher_) publisher_->route.close(std::move(error));
  publisher_.reset();
}

// A takeover is final, so its stream must first stay open for a moment. A link that was cut off can deliver
// the request of an encoder that has exited since, directly followed by the close of its stream.
void InputStream::handle_message(Link& link, const OpenInput& message) {
  const bool is_new =
      message.session.id != input_.session_id && message.session.resumed_incarnation == ChannelId::none;
  const bool replaces_sender = is_new && publisher_ && units_.has_logged_unit() && !message.is_backup;
  if (!replaces_sender && !(is_new && replay_.awaits_offers()) &&
      (!waiting_.has_delayed_stream() || message.session.id == input_.session_id))
    return open_input(link, message);
  waiting_.delay_stream(link, message,
                        runtime_.now() + default_timing.heartbeat_interval + link.get_round_trip_time());
}

void InputStream::open_input(Link& link, const OpenInput& request) {
  const InputRoute route{&link, request.stream};
  if (replay_.is_active()) return waiting_.defer_stream(route, request.session.id);
  const auto decision = decide_opening(request, input_,
                                       {.channel = log_.channel,
                                        .highest_attempt = highest_attempt_,
                                        .is_ended_by_operator = entry_ && entry_->is_ended_by_operator,
                                        .term = log_.term,
                                        .has_started = timeline_.has_started(),
                                        .is_replaced = timeline_.is_replaced(request.session.id)});
  if (const auto* error = std::get_if<Error>(&decision)) return route.close(*error);
  if (std::get<InputOpening>(decision) == InputOpening::start_session) return start_session(link, request);
  // The answer waits for the commit of this record, which proves that this merger still leads. A former
  // leader could otherwise report less progress than its successor has acknowledged.
  log_.append(BarrierRecord{});
  if (input_.is_timeline_unconfirmed && input_.has_session_offset) log_.append(TimelineConfirmationRecord{});
  replace_publisher(link, request, /*is_resumed=*/true);
}

void InputStream::start_session(Link& link, const OpenInput& request) {
  if (request.is_backup && (input_.session_id != 0 || timeline_.has_started())) {
    const bool has_backlog = publisher_ && publisher_->queue.get_backlog() >= min_backlog;
    if (const auto answer =
            backups_.handle_request(link.get_peer(), request, has_backlog, runtime_.get_observed_time()))
      return link.send(*answer);
  }
  timeline_.prepare_next_session();
  log_.append(SessionRecord{request.session.id, request.session.first_sequence, log_.term});
  gaps_.start_session(request.is_backup);
  replace_publisher(link, request, /*is_resumed=*/false);
}

void InputStream::replace_publisher(Link& link, const OpenInput& request, bool is_resumed) {
  const uint32_t previous_attempt = std::exchange(highest_attempt_, request.session.attempt);
  std::optional<Publisher> previous;
  if (is_resumed && highest_attempt_ > previous_attempt) previous = std::exchange(publisher_, std::nullopt);
  // With an equal attempt, this request may be a delayed one from a closed link. The stream that it replaces
  // gets `unavailable`, so that its ingest opens it again.
  disconnect_ingest(is_resumed ? Error{ErrorCode::unavailable, "the input was opened again"}
                               : make_replacement_error());
  if (!input_.is_ended) {
    end_reason_.clear();
  } else if (!end_cause_ && !get_end_reason().empty()) {
    // Only the previous connection knows why the stream has ended, and the directory has no shed_reason yet.
    end_cause_ = {.code = ErrorCode::capacity_exhausted, .message = get_end_reason()};
  }
  if (previous) previous_ = {previous->route, runtime_.now() + overlap_timeout};
  publisher_.emplace(
      Publisher{.route = {&link, request.stream},
                .is_backup = request.is_backup,
                .has_full_ring = request.has_full_ring,
                .queue = previous ? std::move(previous->queue) : InputQueue(input_.get_next_sequences()),
                .progress = ProgressReporter(log_.term, input_.replaced_session_ids)});
  backups_.restart_policy(runtime_.get_observed_time());
  gaps_.start_stream(request.is_backup);
  units_.start_stream(request.session.timestamp_offset);
  publisher_->progress.queue_progress(log_.state);
}

void InputStream::handle_message(Link& link, const ReplayOffer& message) {
  payloads_.handle_offer(link, message);
  timeline_.handle_offer(message);
  replay_.handle_message(link, message);
  if (!replay_.is_active() || !publisher_) return;
  close_previous_stream();
  waiting_.defer_stream(std::exchange(publisher_, std::nullopt)->route, input_.session_id);
}

void InputStream::continue_replay() {
  const uint64_t session_id = input_.session_id;
  replay_.log_ready_sessions([&](uint64_t replayed_id) {
    return is_end_deferred_ || waiting_.has_other_deferred_session(replayed_id);
  });
  if (input_.session_id != session_id) highest_attempt_ = 0;
  if (replay_.is_active()) return;
  // The session has not stopped, but waited for this leader.
  backups_.restart_policy(runtime_.get_observed_time());
  waiting_.release_deferred_streams();
}

bool InputStream::accept_input(const Link& link, const StreamKey& stream) {
  const bool is_previous = publisher_ && previous_ && previous_->route.matches(link, stream);
  if (!(is_previous || is_current(link, stream)) || publisher_->state != Publisher::State::sending ||
      input_.is_ended)
    return false;
  if (!is_previous) close_previous_stream();
  return true;
}

void InputStream::handle_message(Link& link, InputUnit message) {
  if (!accept_input(link, message.stream)) return;
  const Source source = message.unit.source;
  if (source > Source::audio || !log_.has_source(source)) {
    return disconnect_ingest(
        {ErrorCode::invalid_request, fmt::format("the channel has no source {}", to_integer(source))});
  }
  if (auto error = publisher_->queue.add_unit({std::move(message.unit), message.arrival}))
    disconnect_ingest(std::move(*error));
}

void InputStream::handle_message(Link& link, const SuspendInput& message) {
  if (!accept_input(link, message.stream)) return;
  if (auto error = publisher_->queue.add_suspension(message)) disconnect_ingest(std::move(*error));
}

void InputStream::handle_message(Link& link, const InputDeferred& message) {
  if (is_current(link, message.stream))
    backups_.get_policy().record_backpressure(runtime_.get_observed_time());
}

void InputStream::handle_message(Link& link, const EndInput& message) {
  if (!is_current(link, message.stream)) return;
  publisher_->state = Publisher::State::ending;
  if (!message.reason.empty()) end_reason_ = message.reason;
}

void InputStream::close(const Link& link, const std::optional<StreamKey>& stream) {
  if (previous_ && previous_->route.matches(link, stream)) previous_.reset();
  if (publisher_ && publisher_->route.matches(link, stream)) publisher_.reset();
  replay_.close(link, stream);
  if (!stream) payloads_.close(link);
  waiting_.remove_streams(link, stream);
}

void InputStream::admit_units() {
  if (replay_.is_active() || waiting_.has_deferred_stream()) continue_replay();
  if (!publisher_ || input_.is_ended) return;
  const LogIndex next_index = log_.state.get_next_index();
  InputQueue& queue = publisher_->queue;
  const bool is_ending = publisher_->state == Publisher::State::ending;
  for (log_due_suspensions(); queue.has_units() && units_.prepare_unit(queue, is_ending);
       log_due_suspensions()) {
    backups_.get_policy().record_unit(queue.get_first_unit(), runtime_.get_observed_time());
    const auto outcome = units_.log_unit(queue.take_unit());
    if (const auto* error = std::get_if<Error>(&outcome)) return disconnect_ingest(*error);
    if (std::get<UnitLogger::Outcome>(outcome) == UnitLogger::Outcome::logged) pause_timer_.record_unit();
  }
  if (!queue.has_units() && is_ending && !is_successor_waiting()) {
    timeline_.log_unrevealed_loss();
    log_.append(EndRecord{});
  }
  if (log_.state.get_next_index() != next_index) publisher_->progress.queue_progress(log_.state);
}

void InputStream::log_due_suspensions() {
  while (std::optional<SuspensionRecord> record = publisher_->queue.take_due_suspension()) {
    log_.append(std::move(*record));
    if (!input_.suspension_reason.empty()) gaps_.log_gaps_after_last_units();
  }
}

bool InputStream::is_successor_waiting() const {
  return publisher_->is_backup && end_reason_.empty() &&
         backups_.has_waiting_backup(runtime_.get_observed_time());
}

void InputStream::acknowledge_units(LogIndex commit_index, const std::function<bool()>& is_delivery_lagging) {
  timeline_.record_commit(commit_index);
  cues_.send_committed(publisher_ ? &publisher_->route : nullptr, commit_index);
  payloads_.record_commit(commit_index);
  if (!publisher_ || !publisher_->progress.is_next_committed(commit_index)) return;
  InputProgress common{.stream = publisher_->route.stream,
                       .end_cause = end_cause_,
                       .replay_duration = compute_replay_duration(log_.state)};
  if (!input_.suspension_reason.empty())
    common.suspension = {input_.suspension_reason, units_.get_idle_time()};
  publisher_->progress.send_committed(*publisher_->route.link, common, commit_index, is_delivery_lagging);
}

void InputStream::handle_tick() {
  while (const auto delayed =
             replay_.awaits_offers() ? std::nullopt : waiting_.take_due_stream(runtime_.now()))
    open_input(*delayed->route.link, delayed->request);
  if (previous_ && (!publisher_ || runtime_.now() >= previous_->deadline)) close_previous_stream();
  payloads_.handle_tick();
  check_pause();
}

void InputStream::check_pause() {
  const Instant now = runtime_.get_observed_time();
  // A suspended session has not stopped, so no backup replaces it.
  const bool is_suspended = publisher_ && !input_.suspension_reason.empty();
  if (is_suspended) backups_.restart_policy(now);
  if (input_.is_ended) return;

  // While logged units await their commit, the next ones may wait in the ingest.
  const bool is_input_waiting =
      publisher_ &&
      (publisher_->queue.has_units() || (units_.has_logged_unit() && publisher_->progress.has_uncommitted()));
  if (is_input_waiting) backups_.get_policy().record_backpressure(now);
  pause_timer_.advance_time(now, has_publisher(), is_input_waiting);
  const PauseRecord pause = pause_timer_.get_pause();
  const bool is_under_way = timeline_.has_started() || (entry_ && entry_->expects_publisher);
  if (pause.absence_time > (is_under_way ? publisher_timeout : first_publisher_timeout)) return end_stream();
  if (pause.idle_time > idle_publisher_timeout) {
    end_cause_ = {
        .code = ErrorCode::channel_ended,
        .message = fmt::format("the channel has had no unit for {} s", idle_publisher_timeout / 1s)};
    return end_stream();
  }
  if (pause.idle_time > publisher_timeout && !input_.is_timeline_unconfirmed)
    gaps_.log_gaps_after_last_units();
  // Each record would cost the overloaded mergers of a suspended channel a commit.
  if (is_under_way && (!is_suspended || input_.pause.absence_time > 0us) &&
      pause_timer_.is_record_due(input_.pause))
    log_.append(pause);
}

void InputStream::end_stream() {
  is_end_deferred_ = is_replay_pending();
  if (input_.is_ended || is_end_deferred_) return;
  // A session that an ingest has replayed is taken to be complete.
  if (replay_.has_confirmed_session()) {
    timeline_.log_unrevealed_loss();
  } else {
    timeline_.log_possible_loss();
  }
  log_.append(EndRecord{});
  if (publisher_) publisher_->progress.queue_progress(log_.state);
}

void InputStream::follow_entry(const ChannelEntry& entry) {
  pause_timer_.follow_hold_version(entry.hold_version);
  if (!entry_) {
    // The backups of the previous leader are about to ask this one.
    for (const NodeId ingest : entry.backup_ingests)
      backups_.expect_request(ingest, runtime_.get_observed_time());
  }
  entry_ = {.is_ended_by_operator = entry.is_ended_by_operator,
            .expects_publisher = entry.config && entry.config->is_created_by_operator};
  if (!entry.shed_reason.empty())
    end_cause_ = {.code = ErrorCode::capacity_exhausted, .message = entry.shed_reason};
  units_.update_rates();
  timeline_.follow_entry(entry);
  if (timeline_.is_replaced(input_.session_id)) disconnect_ingest(make_takeover_error());
}

void InputStream::describe_timeline(ChannelReport& report) const {
  if (input_.is_ended) report.end_reason = get_end_reason();
  if (timeline_.describe_timeline(report))
    report.backup_ingests = backups_.list_ingests(runtime_.get_observed_time());
}

}  // namespace tracksplit
