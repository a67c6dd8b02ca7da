#include "roles/ingest/publisher_connection.h"

#include <spdlog/spdlog.h>
#include "adapters/directory/awaited_broadcast.h"
#include "base/core/check.h"
#include "protocol/peer/operator_end.h"

namespace tracksplit {
namespace {

constexpr size_t max_request_size = 16 * 1024;
/// The fields of a PublishUnit before its payload.
constexpr size_t unit_header_size = 34;
/// Acknowledgements that the publisher has not read.
constexpr size_t max_output_size = 1024 * 1024;

constexpr Duration request_timeout = default_timing.close_timeout;
constexpr Duration idle_timeout = 6 * default_timing.close_timeout;
}  // namespace

PublisherConnection::PublisherConnection(IngestContext& context, ConnectionId id,
                                         std::unique_ptr<Connection> connection)
    : context_(context),
      id_(id),
      connection_(std::move(connection)),
      writer_(std::in_place, context, *connection_),
      resolver_(context, request_, backup_.get_awaited_incarnation(),
                {.on_result = [this](const auto& result) { handle_resolution(result); },
                 .on_removal = [this](ChannelId channel) { handle_channel_removal(channel); }}),
      reservation_raiser_(context, rates_, access_,
                          [this](Error cause) {
                            if (attachment_ && !pending_error_) end_stream(std::move(cause));
                          }),
      state_start_time_(context.runtime.get_observed_time()) {
  connection_->set_max_body_size(max_request_size);
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string&) { close(); }});
}

template <class Message>
void PublisherConnection::send(const Message& message) {
  TRACKSPLIT_CHECK(!is_closed());
  writer_->send_message(message);
}

void PublisherConnection::handle_frame(const Frame& frame) {
  last_frame_time_ = context_.runtime.get_observed_time();
  if (is_skipping_to_seal_ && frame.type != PublishSeal::type) return;
  try {
    const bool is_known = dispatch_frame<PublishUnit, PublishRequest, PublishEnd, Heartbeat,
                                         PublishAsWaitingBackup, PublishAsContinuation, PublishReplayUnit,
                                         PublishReplayEnd, PublishCue, PublishKeptCue, PublishSeal>(
        frame, [this](auto&& message) { handle_message(std::forward<decltype(message)>(message)); });
    if (!is_known)
      throw ProtocolError("an ingest accepts only the types 2, 10, 12, 14, 15, 17, 39, 42, 44, 47 and 49");
  } catch (const ProtocolError& error) {
    reject_input({.code = ErrorCode::malformed_message,
                  .message = fmt::format("invalid message of type={}: {}", frame.type, error.what())});
  }
}

void PublisherConnection::handle_message(PublishAsWaitingBackup&& message) {
  backup_.record_declaration(state_ == State::awaiting_request ? std::optional(message.awaited_incarnation)
                                                               : std::nullopt);
  if (attachment_) attachment_->stream.record_new_input();
}

void PublisherConnection::handle_message(PublishRequest&& request) {
  if (state_ != State::awaiting_request) throw ProtocolError("a connection carries only one PublishRequest");
  if (const auto error = validate_request(request)) return close_with_error(*error);
  request_ = std::move(request);
  const std::string& name = request_.channel.name;
  const auto verdict = context_.options.node.evaluate_token(name, request_.token);
  // An invalid token causes no lookup.
  if (verdict && verdict->refusal) return authorize_request(verdict);
  // The backup should not wait here while the broadcast that it awaits may need it.
  if (has_awaited_incarnation() && !is_resuming() && context_.directory.get_nodes().empty())
    return close_with_error({.code = ErrorCode::unavailable, .message = "this ingest has no directory yet"});
  set_state(State::awaiting_name);
  name_watch_ = context_.directory.watch_name(name, lifetime_.guard_callback([this, verdict] {
    if (is_closed()) return;
    if (context_.directory.is_name_known(request_.channel.name)) return authorize_request(verdict);
    redirect_publisher("this ingest has not received the channel's entry from a coordinator or a merger",
                       context_.choose_other_ingest(context_.options.node.zone));
  }));
  if (context_.directory.is_name_known(name)) authorize_request(verdict);
}

void PublisherConnection::authorize_request(const std::optional<TokenVerdict>& verdict) {
  if (const auto error = access_.authorize_request(request_, verdict)) {
    if (error->code == ErrorCode::unavailable) return close_with_error(*error);
    const bool is_invalid = verdict && verdict->refusal;
    context_.refusals.add_refusal(request_.channel.name,
                                  is_invalid ? RefusalCause::invalid_token : RefusalCause::unauthorized);
    return close_with_error(*error);
  }
  if (const auto error = find_backup_refusal()) return close_with_error(*error);
  validator_ = UnitValidator(request_.channel.rates);
  rates_.set_reserved_rates(request_.channel.rates);
  connection_->set_max_body_size(unit_header_size + max_payload_size);
  if (is_resuming() && can_switch_ && context_.should_refuse_resumption(request_.session.resumed_incarnation))
    return close_with_error({.code = ErrorCode::unavailable, .message = "this ingest lacks CPU time"});
  set_state(State::resolving_channel);
  resolver_.start_resolution(!is_backup());
}

void PublisherConnection::handle_message(PublishUnit&& message) {
  if (state_ != State::accepted) throw ProtocolError("received PublishUnit before PublishAccepted was sent");
  if (attachment_->stream.is_end_sent()) throw ProtocolError("received PublishUnit after PublishEnd");
  if (auto error = validator_.validate_fields(message.unit)) return reject_input(std::move(*error));
  if (validator_.is_duplicate(message.unit)) {
    ++context_.counters.duplicate_unit_count;
    return;
  }
  if (reveals_cut(message.unit)) {
    attachment_->stream.settle_before(message.unit);
    PerSource<uint64_t> next_sequence;
    next_sequence[message.unit.source] = message.unit.sequence;
    validator_.advance_to(next_sequence);
    attachment_->reopen_stream();
  }
  if (auto error = validator_.append(message.unit)) return reject_input(std::move(*error));
  rates_.add_unit(message.unit, context_.runtime.now());
  ++context_.counters.unit_count;
  context_.counters.payload_byte_count += message.unit.payload.size();
  attachment_->send_unit(std::move(message.unit), stamp_arrival());
  update_reading();
}

bool PublisherConnection::reveals_cut(const Unit& unit) const {
  if (request_.settled || !is_resuming() || !validator_.is_initial_skip(unit)) return false;
  const auto& [video, audio] = request_.acknowledged_timestamps;
  return video || audio || get_generation_number(attachment_->stream.get_min_term()) != 0;
}

ReplayRelay& PublisherConnection::get_relay() {
  if (!attachment_) throw ProtocolError("received a replay without a PublishReplayRequest");
  return attachment_->relay;
}

void PublisherConnection::handle_message(PublishReplayUnit&& message) {
  if (auto error = validator_.validate_fields(message.unit)) return reject_input(std::move(*error));
  get_relay().forward_unit({std::move(message.unit), stamp_arrival()});
}

void PublisherConnection::handle_message(PublishReplayEnd&& message) {
  get_relay().forward_end(std::move(message));
}

void PublisherConnection::handle_message(PublishCue&& message) {
  if (state_ != State::accepted) throw ProtocolError("received PublishCue before PublishAccepted was sent");
  attachment_->cues.handle_message(message);
}

void PublisherConnection::handle_message(PublishKeptCue&& message) {
  if (state_ == State::awaiting_request) throw ProtocolError("received PublishKeptCue before PublishRequest");
  if (attachment_) return attachment_->cues.handle_message(message);
  validate_cue(message.cue);
  if (early_cues_.size() < max_recent_cue_count) early_cues_.push_back(std::move(message));
}

void PublisherConnection::handle_message(PublishEnd&&) {
  if (state_ != State::accepted) throw ProtocolError("received PublishEnd before PublishAccepted was sent");
  if (!attachment_->stream.is_end_sent()) attachment_->stream.send_end();
}

void PublisherConnection::handle_resolution(const std::variant<ChannelId, Error>& result) {
  if (is_closed()) return;
  if (const auto* error = std::get_if<Error>(&result)) return close_with_error(*error);
  attach_channel(std::get<ChannelId>(result));
}

std::optional<Error> PublisherConnection::find_backup_refusal() const {
  if (is_resuming()) return std::nullopt;
  return check_awaited_broadcast(context_.directory, request_.channel, backup_.get_awaited_incarnation());
}

void PublisherConnection::handle_channel_removal(ChannelId channel) {
  handle_channel_end({.code = ErrorCode::channel_ended,
                      .message = fmt::format("incarnation={} has ended and expired", to_integer(channel))});
}

void PublisherConnection::attach_channel(ChannelId channel) {
  // Replacing a stream would drop its unacknowledged units.
  TRACKSPLIT_CHECK(!attachment_ && !is_closed());
  const ChannelEntry* entry = context_.directory.find_channel(channel);
  conflict_.reset();
  if (entry != nullptr && entry->config) {
    access_.apply_show(*entry->config);
    conflict_ = validate_takeover(request_, entry->config->request);
    if (!conflict_) conflict_ = access_.check_settings(request_.channel, *entry->config);
    if (conflict_ && (is_resuming() || conflict_->code != ErrorCode::invalid_request))
      return report_conflict();
  }
  set_state(State::awaiting_leader);
  attachment_.emplace(context_, id_, channel, request_, is_backup(), *writer_);
  if (early_seal_.incarnation == channel) {
    attachment_->stream.seal(early_seal_.term);
    attachment_->monitor.record_seal(early_seal_.term);
  }
  send_seal_if_due();
  if (conflict_) attachment_->stream.mark_as_probe();
  for (const PublishKeptCue& kept : std::exchange(early_cues_, {})) attachment_->cues.handle_message(kept);
  attachment_->open_closed_stream();
}

void PublisherConnection::handle_channel_change() {
  attachment_->monitor.follow_entry();
  send_seal_if_due();
}

// This ingest may fail with its seal, and the publisher may then reach one that only knows the replaced
// mergers. Any message ends a publisher's hedge, so one that is not accepted gets only a seal that is needed.
void PublisherConnection::send_seal_if_due() {
  const ChannelEntry* entry = context_.directory.find_channel(attachment_->get_channel());
  if (entry == nullptr || !request_.settled || entry->get_generation_term() <= sent_seal_term_ ||
      (state_ != State::accepted && !attachment_->monitor.awaits_publisher_seal()))
    return;
  sent_seal_term_ = entry->get_generation_term();
  send(PublishSeal{sent_seal_term_, entry->id});
}

void PublisherConnection::handle_message(PublishSeal&& message) {
  if (!attachment_) {
    early_seal_ = message;
  } else if (message.incarnation == attachment_->get_channel()) {
    attachment_->monitor.record_seal(message.term);
  }
}

// The confirmation waits behind units that may not be read before the takeover has ended. The publisher sends
// them again on its next connection.
bool PublisherConnection::check_seal() {
  const Timing& timing = context_.options.links;
  const bool is_awaited = attachment_->monitor.awaits_publisher_seal();
  const Duration age = attachment_->monitor.get_generation_age();
  if (is_skipping_to_seal_) return is_awaited && age < timing.get_reply_timeout();
  if (is_reading_paused_ && is_awaited && age >= timing.heartbeat_interval) {
    is_skipping_to_seal_ = true;
    update_reading();
  }
  return true;
}

void PublisherConnection::report_conflict() {
  if (conflict_->code != ErrorCode::unavailable)
    context_.refusals.add_refusal(request_.channel.name, RefusalCause::conflicting_settings);
  close_with_error(*conflict_);
}

void PublisherConnection::handle_reply(const InputProgress& message) {
  const PublishProgress& progress = message.progress;
  if (request_.settled && message.term != Term{}) send(PublishTerm{message.term});
  validator_.advance_to(progress.next_sequence);

  if (message.end_cause) end_cause_ = message.end_cause;
  if (end_cause_ && progress.is_ended && (state_ == State::accepted || is_resuming())) {
    // A publisher stops reading at is_ended, so the flag is cleared and the error ends the stream instead.
    PublishProgress last_progress = progress;
    last_progress.is_ended = false;
    state_ == State::accepted ? queue_ack(last_progress)
                              : send(PublishAccepted{message.stream.channel, last_progress});
    return close_with_error(*end_cause_);
  }
  if (state_ == State::accepted) {
    writer_->announce_retention(message.replay_duration);
    queue_ack(progress);
  } else if (progress.is_ended && !is_resuming()) {
    return handle_channel_end({});
  } else if (const auto error = find_backup_refusal()) {
    // The directory view was older when the request arrived.
    return close_with_error(*error);
  } else {
    accept_publisher(message);
  }
  if (pending_error_ && !attachment_->stream.has_unacknowledged_units())
    return close_with_error(*pending_error_);
  if (progress.is_ended) return close();
  update_reading();
}

void PublisherConnection::accept_publisher(const InputProgress& message) {
  const ChannelId channel = message.stream.channel;
  set_state(State::accepted);
  if (const auto earlier = context_.rates_by_channel.find(channel);
      earlier != context_.rates_by_channel.end())
    rates_.continue_from(earlier->second);
  rates_.set_session(request_.session.id);
  send(PublishAccepted{channel, message.progress});
  if (message.suspension) attachment_->pacer.inherit_suspension(*message.suspension);
  apply_overload_control();
}

void PublisherConnection::handle_reply(const InputOccupied& message) {
  if (!message.may_have_stopped) backup_.record_running_source(context_.runtime.now());
  if (state_ == State::awaiting_takeover && !message.is_takeover_near) return;
  set_state(State::awaiting_takeover);
  backup_.send_waiting(*writer_, message.stream.channel);
}

void PublisherConnection::handle_reply(const CloseStream& message) {
  attachment_->stream.close(false);
  if (message.error.code == ErrorCode::unavailable)
    return context_.leaders.report_unavailable(message.stream.channel);
  if (message.error.code == ErrorCode::channel_ended) return handle_channel_end(message.error);
  if (message.error.code == ErrorCode::incarnation_lost)
    return handle_unused_incarnation(message.stream.channel, message.error);
  conflict_ ? report_conflict() : close_with_error(message.error);
}

void PublisherConnection::handle_unused_incarnation(ChannelId channel, const Error& error) {
  const ChannelEntry* latest = context_.directory.find_channel_by_name(request_.channel.name);
  if (latest == nullptr || latest->id <= channel) return close_with_error(error);
  close_with_error(
      {.code = ErrorCode::replaced,
       .message = fmt::format("another publisher continued on incarnation={}", to_integer(latest->id))});
}

void PublisherConnection::handle_channel_end(const Error& error) {
  const ChannelEntry* entry =
      attachment_ ? context_.directory.find_channel(attachment_->get_channel()) : nullptr;
  if (state_ == State::accepted || is_resuming()) {
    if (entry == nullptr || entry->shed_reason.empty()) return close_with_error(error);
    return close_with_error({.code = ErrorCode::capacity_exhausted, .message = entry->shed_reason});
  }
  // A retry would continue the show without the operator's settings. The leader may know before this ingest.
  if (const Error operator_end = make_operator_end_error();
      has_awaited_incarnation() &&
      (error.message == operator_end.message || (entry != nullptr && entry->is_ended_by_operator)))
    return close_with_error(operator_end);
  // The directory still lists the previous stream as live; a new publisher gets a new incarnation after it.
  close_with_error({.code = ErrorCode::unavailable,
                    .message = "the previous stream of this channel is still ending",
                    .retry_after = context_.options.links.get_retry_delay()});
}

void PublisherConnection::handle_tick() {
  if (const auto error = access_.check_blocks(request_.channel.name); error && !is_closed())
    return close_with_error(*error);
  if (drain_deadline_ && context_.runtime.get_observed_time() >= *drain_deadline_)
    redirect_publisher("this ingest is draining");
  if (state_ == State::resolving_channel && !is_closed()) resolver_.handle_tick();
  if (attachment_) {
    attachment_->open_closed_stream();
    attachment_->pacer.report_deferred_units();
  }
  if (!is_closed() && state_ != State::accepted) backup_.send_delay_if_due(*writer_, context_.runtime.now());
  if (attachment_) check_leader();
  if (is_publishing() && !pending_error_) check_rates();
  if (!is_closed()) check_state_timeout();
  if (is_closed()) return;
  if (connection_->get_queued_size() > max_output_size) {
    close_with_error(
        {.code = ErrorCode::too_slow,
         .message = fmt::format("over {} bytes of acknowledgements are unread", max_output_size)});
  }
  send_heartbeat();
}

void PublisherConnection::send_heartbeat() {
  if (is_closed()) return;
  // Reading the request takes another iteration, during which the publisher would time out.
  const bool is_new = state_ == State::awaiting_request;
  const bool is_busy = (can_switch_ || is_new) && context_.runtime.is_overrunning();
  // Publishers that hedged would cost this ingest time, and the others may be as busy.
  if (!writer_->announce_busy_state(is_busy) && !is_new) writer_->send_heartbeat_if_due();
}

void PublisherConnection::check_state_timeout() {
  const Instant now = context_.runtime.get_observed_time();
  const Duration state_age = now - state_start_time_;
  if (pending_error_) {
    if (now - last_frame_time_ >= context_.options.links.get_operation_timeout())
      close_with_error(*pending_error_);
  } else if (state_ == State::awaiting_request && state_age >= request_timeout) {
    // Not final: the publisher of a live channel may just have been paused while it reconnected.
    close_with_error({.code = ErrorCode::unavailable,
                      .message = fmt::format("no PublishRequest within {} s", request_timeout / 1s)});
  } else if (auto reason =
                 state_ == State::resolving_channel ? resolver_.find_redirect_reason() : std::nullopt) {
    redirect_publisher(std::move(*reason));
  } else if (state_ != State::accepted || is_reading_paused_) {
    last_frame_time_ = now;
  } else if (now - last_frame_time_ >= idle_timeout) {
    close_with_error(
        {.code = ErrorCode::unavailable, .message = fmt::format("no message for {} s", idle_timeout / 1s)});
  }
}

void PublisherConnection::report_lateness(Duration iteration_time) {
  if (is_publishing()) attachment_->pacer.report_lateness(iteration_time);
}

void PublisherConnection::apply_overload_control() {
  if (is_publishing() && attachment_->pacer.apply_overload_control()) update_reading();
}

void PublisherConnection::check_rates() {
  const ChannelEntry* entry = context_.directory.find_channel(attachment_->get_channel());
  if (entry != nullptr && entry->config) {
    // An operator or an earlier publisher may have reserved more than this one may send.
    PerSource<SourceRate> allowed = entry->config->request.rates;
    for (const Source source : all_sources)
      allowed[source].kbps = std::min(allowed[source].kbps, access_.get_max_kbps()[source]);
    rates_.set_reserved_rates(allowed);
  }
  if (entry != nullptr && !entry->shed_reason.empty())
    return end_stream({.code = ErrorCode::capacity_exhausted, .message = entry->shed_reason});
  update_reading();
  reservation_raiser_.raise_if_exceeded(attachment_->get_channel(), request_.channel);
}

void PublisherConnection::end_stream(Error cause) {
  if (attachment_->stream.is_end_sent()) return;
  end_cause_ = std::move(cause);
  attachment_->stream.discard_deferred_units();
  attachment_->stream.send_end(end_cause_->message);
  update_reading();
}

void PublisherConnection::check_leader() {
  const ChannelId channel = attachment_->get_channel();
  if (context_.directory.is_incarnation_removed(request_.channel.name, channel))
    return handle_channel_removal(channel);
  // A restored coordinator has forgotten the entry, and starts a new broadcast for the next request.
  if (state_ != State::accepted && context_.directory.find_channel(channel) == nullptr)
    return redirect_publisher("the directory no longer has the channel's entry");
  // A request that cannot take the channel over must not cause a takeover of its log either.
  if (conflict_) {
    if (context_.runtime.get_observed_time() - state_start_time_ >=
        context_.options.links.get_stall_timeout())
      redirect_publisher("this ingest cannot reach the channel's leader");
    return;
  }

  if (!check_seal())
    return close_with_error(
        {.code = ErrorCode::unavailable, .message = "a takeover has discarded the unread units"});
  if (attachment_->relay.is_awaited()) {
    // The answer waits behind units that cannot be read before the replay has ended.
    if (is_reading_paused_)
      return close_with_error({.code = ErrorCode::unavailable, .message = "the leader needs a replay first"});
    attachment_->monitor.record_progress();
  }
  switch (attachment_->monitor.check_progress(attachment_->pacer.get_backlog())) {
    case OutageMonitor::Verdict::wait:
      return;
    case OutageMonitor::Verdict::advise_switch:
      advise_switch(context_.choose_failover_ingest(attachment_->get_channel()));
      return;
    case OutageMonitor::Verdict::redirect_publisher:
      return redirect_publisher("this ingest cannot reach the channel's leader",
                                context_.choose_other_ingest(context_.options.node.zone));
    case OutageMonitor::Verdict::end_channel:
      return handle_channel_end({.code = ErrorCode::channel_ended, .message = "the stream has ended"});
  }
}

void PublisherConnection::redirect_publisher(std::string reason, const std::string& address) {
  if (is_closed()) return;
  ++context_.counters.redirect_count;
  close_with_error({.code = ErrorCode::unavailable,
                    .message = std::move(reason),
                    .redirect = address.empty() ? context_.choose_other_ingest() : address});
}

void PublisherConnection::start_drain() {
  if (is_closed() || drain_deadline_) return;
  if (!advise_switch()) return redirect_publisher("this ingest is draining");
  drain_deadline_ = context_.runtime.get_observed_time() + get_switch_timeout(context_.options.links);
}

bool PublisherConnection::advise_switch(const std::string& address) {
  if (!can_switch_ || is_closed() || state_ != State::accepted) return false;
  ++context_.counters.switch_advice_count;
  send(SwitchServer{address.empty() ? context_.choose_other_ingest() : address});
  return true;
}

void PublisherConnection::set_state(State state) {
  TRACKSPLIT_CHECK(state != State::awaiting_request);
  state_ = state;
  state_start_time_ = context_.runtime.get_observed_time();
}

void PublisherConnection::update_reading() {
  const bool should_pause =
      !is_skipping_to_seal_ &&
      (pending_error_ || end_cause_ || attachment_->pacer.should_pause_reading() ||
       attachment_->stream.is_window_full() || rates_.is_throttled(context_.runtime.now()));
  if (std::exchange(is_reading_paused_, should_pause) != should_pause) {
    connection_->set_reading_paused(should_pause);
  }
}

void PublisherConnection::queue_ack(const PublishProgress& progress) {
  // Only the progress that a leader has reported on the current stream is acknowledged.
  TRACKSPLIT_CHECK(state_ == State::accepted && attachment_ && attachment_->stream.is_answered());
  writer_->queue_ack(progress);
}

void PublisherConnection::reject_input(Error error) {
  if (!attachment_ || !attachment_->stream.has_unacknowledged_units()) return close_with_error(error);
  pending_error_ = std::move(error);
  update_reading();
}

void PublisherConnection::close_with_error(const Error& error) {
  // The publisher's own mistake takes precedence: resending the same input elsewhere would not help.
  const Error& cause = pending_error_ ? *pending_error_ : error;
  ++context_.counters.error_count;
  spdlog::info("closed publisher connection: channel={:?} code={} cause={:?}", request_.channel.name,
               to_integer(cause.code), cause.message);
  writer_->flush_ack();
  send(cause);
  close();
}

void PublisherConnection::close() {
  if (is_publishing() && context_.directory.find_channel(attachment_->get_channel()) != nullptr)
    context_.rates_by_channel[attachment_->get_channel()] = rates_;
  if (attachment_) attachment_->stream.close(true);
  attachment_.reset();
  name_watch_.reset();
  writer_.reset();
  connection_.reset();
}

std::optional<PublisherActivity> PublisherConnection::describe_activity() const {
  const bool is_standby = is_backup() && state_ != State::accepted && !is_resuming();
  if (is_closed() || !attachment_ || is_standby || conflict_) return std::nullopt;
  PublisherActivity activity{.channel = attachment_->get_channel(),
                             .address = connection_->get_remote_address()};
  activity.backlog = attachment_->estimate_backlog();
  // The gateway publishes every encoder as a backup.
  if (is_backup() && context_.options.describe_encoder) {
    EncoderStatus encoder = context_.options.describe_encoder(request_.channel.name);
    // A backlog still tells the coordinator that the cluster, not the encoder, has stopped the output.
    if (encoder.is_disconnected && !attachment_->stream.is_awaiting_progress()) return std::nullopt;
    if (!encoder.address.empty()) activity.address = std::move(encoder.address);
    activity.encoder_problem = std::move(encoder.problem);
  }
  return activity;
}

}  // namespace tracksplit
