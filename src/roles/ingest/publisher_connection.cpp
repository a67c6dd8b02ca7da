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
constexpr int stream_counter_bit_count = 24;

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
                            if (stream_ && !pending_error_) end_stream(std::move(cause));
                          }),
      state_start_time_(context.runtime.get_observed_time()) {
  connection_->set_max_body_size(max_request_size);
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string&) { close(); }});
}

ConnectionId PublisherConnection::get_stream_owner(const StreamKey& key) {
  return ConnectionId{key.serial >> stream_counter_bit_count};
}

template <class Message>
void PublisherConnection::send(const Message& message) {
  TRACKSPLIT_CHECK(!is_closed());
  writer_->send_message(message);
}

void PublisherConnection::handle_frame(const Frame& frame) {
  last_frame_time_ = context_.runtime.get_observed_time();
  try {
    const bool is_known =
        dispatch_frame<PublishUnit, PublishRequest, PublishEnd, Heartbeat, PublishAsWaitingBackup,
                       PublishAsContinuation, PublishReplayUnit, PublishReplayEnd>(
            frame, [this](auto&& message) { handle_message(std::forward<decltype(message)>(message)); });
    if (!is_known) throw ProtocolError("an ingest accepts only the types 2, 10, 12, 14, 15, 17, 42 and 44");
  } catch (const ProtocolError& error) {
    reject_input({.code = ErrorCode::malformed_message,
                  .message = fmt::format("invalid message of type={}: {}", frame.type, error.what())});
  }
}

void PublisherConnection::handle_message(PublishAsWaitingBackup&& message) {
  backup_.record_declaration(state_ == State::awaiting_request ? std::optional(message.awaited_incarnation)
                                                               : std::nullopt);
  if (stream_) stream_->record_new_input();
}

void PublisherConnection::handle_message(PublishRequest&& request) {
  if (state_ != State::awaiting_request) throw ProtocolError("a connection carries only one PublishRequest");
  if (const auto error = validate_request(request)) return close_with_error(*error);
  const auto verdict = context_.options.node.evaluate_token(request.channel.name, request.token);
  if (const auto error = access_.authorize_request(request, verdict)) {
    if (error->code == ErrorCode::unavailable) return close_with_error(*error);
    const bool is_invalid = verdict && verdict->refusal;
    context_.refusals.add_refusal(request.channel.name,
                                  is_invalid ? RefusalCause::invalid_token : RefusalCause::unauthorized);
    return close_with_error(*error);
  }
  request_ = std::move(request);
  // Its request could start a new incarnation before the view shows that the awaited one has been ended.
  if (has_awaited_incarnation() && !is_resuming() && context_.directory.get_nodes().empty())
    return close_with_error({.code = ErrorCode::unavailable, .message = "this ingest has no directory yet"});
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
  if (stream_->is_end_sent()) throw ProtocolError("received PublishUnit after PublishEnd");
  if (auto error = validator_.validate_fields(message.unit)) return reject_input(std::move(*error));
  if (validator_.is_duplicate(message.unit)) {
    ++context_.counters.duplicate_unit_count;
    return;
  }
  if (reveals_cut(message.unit)) {
    stream_->settle_before(message.unit);
    PerSource<uint64_t> next_sequence;
    next_sequence[message.unit.source] = message.unit.sequence;
    validator_.advance_to(next_sequence);
    reopen_stream();
  }
  if (auto error = validator_.append(message.unit)) return reject_input(std::move(*error));
  rates_.add_unit(message.unit, context_.runtime.now());
  ++context_.counters.unit_count;
  context_.counters.payload_byte_count += message.unit.payload.size();
  if (!stream_->is_awaiting_progress()) outage_monitor_->record_progress();
  if (pacer_->admit_unit(message.unit)) {
    stream_->send_unit(std::move(message.unit), stamp_arrival());
  } else {
    stream_->discard_unit(message.unit);
  }
  update_reading();
}

bool PublisherConnection::reveals_cut(const Unit& unit) const {
  if (request_.settled || !is_resuming() || !validator_.is_initial_skip(unit)) return false;
  const auto& [video, audio] = request_.acknowledged_timestamps;
  return video || audio || get_generation_number(stream_->get_min_term()) != 0;
}

void PublisherConnection::handle_message(PublishReplayUnit&& message) {
  if (auto error = validator_.validate_fields(message.unit)) return reject_input(std::move(*error));
  relay_.forward_unit({std::move(message.unit), stamp_arrival()}, stream_);
}

void PublisherConnection::handle_message(PublishReplayEnd&& message) {
  relay_.forward_end(std::move(message), stream_);
}

void PublisherConnection::handle_message(PublishEnd&&) {
  if (state_ != State::accepted) throw ProtocolError("received PublishEnd before PublishAccepted was sent");
  if (!stream_->is_end_sent()) stream_->send_end();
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
  TRACKSPLIT_CHECK(!stream_ && !is_closed());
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
  stream_.emplace(context_.runtime, channel, request_, is_backup(),
                  context_.histories.get_history(channel, request_.session.id));
  pacer_.emplace(context_, *stream_, [this](const ChannelSuspension& suspension) { send(suspension); });
  if (conflict_) stream_->mark_as_probe();
  context_.connections_by_channel.emplace(channel, id_);
  context_.leaders.track_channel(channel);
  outage_monitor_.emplace(context_, *stream_);
  if (Link* link = context_.leaders.find_leader_link(channel)) handle_leader(*link);
}

void PublisherConnection::report_conflict() {
  if (conflict_->code != ErrorCode::unavailable)
    context_.refusals.add_refusal(request_.channel.name, RefusalCause::conflicting_settings);
  close_with_error(*conflict_);
}

void PublisherConnection::detach_channel() {
  if (!stream_) return;
  const bool was_publishing =
      state_ == State::accepted && context_.directory.find_channel(stream_->get_key().channel) != nullptr;
  if (was_publishing) context_.rates_by_channel[stream_->get_key().channel] = rates_;
  stream_->close(true);
  const size_t erased_count = context_.connections_by_channel.erase({stream_->get_key().channel, id_});
  TRACKSPLIT_CHECK(erased_count == 1);
  context_.leaders.untrack_channel(stream_->get_key().channel);
  outage_monitor_.reset();
  pacer_.reset();
  stream_.reset();
}

void PublisherConnection::handle_leader(Link& link) {
  ++context_.counters.stream_open_count;
  const uint64_t counter = ++stream_open_count_ % (uint64_t{1} << stream_counter_bit_count);
  pacer_->prepare_leader(link.get_peer());
  stream_->open(link, to_integer(id_) << stream_counter_bit_count | counter);
}

void PublisherConnection::reopen_stream() {
  Link* link = stream_->get_link();
  stream_->close(true);
  if (link != nullptr) handle_leader(*link);
}

void PublisherConnection::handle_leader_loss(bool is_link_open) { stream_->close(is_link_open); }

bool PublisherConnection::is_current_stream(const StreamKey& key) const {
  return stream_ && stream_->get_link() != nullptr && stream_->get_key() == key;
}

void PublisherConnection::handle_message(const InputProgress& message) {
  if (!is_current_stream(message.stream)) return;
  const PublishProgress& progress = message.progress;
  if (!stream_->is_answered()) context_.leaders.confirm_leader(message.stream.channel);
  pacer_->record_progress();
  outage_monitor_->record_progress();
  if (request_.settled && message.term != Term{}) send(PublishTerm{message.term});
  const size_t unacknowledged_count = stream_->count_unacknowledged_units();
  stream_->apply_progress(message);
  if (stream_->count_unacknowledged_units() < unacknowledged_count)
    context_.leaders.confirm_commit(message.stream.channel);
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
  if (pending_error_ && !stream_->has_unacknowledged_units()) return close_with_error(*pending_error_);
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
  if (message.suspension) pacer_->inherit_suspension(*message.suspension);
  apply_overload_control();
}

void PublisherConnection::handle_message(const InputOccupied& message) {
  if (!is_current_stream(message.stream)) return;
  stream_->close(false);
  context_.leaders.confirm_leader(message.stream.channel);
  outage_monitor_->record_progress();
  if (!message.may_have_stopped) backup_.record_running_source(context_.runtime.now());
  if (state_ == State::awaiting_takeover && !message.is_takeover_near) return;
  set_state(State::awaiting_takeover);
  backup_.send_waiting(*writer_, message.stream.channel);
}

void PublisherConnection::handle_message(const ReplayRequest& message) {
  if (!is_current_stream(message.stream)) return;
  context_.leaders.confirm_leader(message.stream.channel);
  outage_monitor_->record_progress();
  if (!message.is_for_publisher) return;
  relay_.record_request(message);
  send(message.range);
}

void PublisherConnection::handle_message(const ReplayFinished& message) {
  if (!is_current_stream(message.stream)) return;
  outage_monitor_->record_progress();
  reopen_stream();
}

void PublisherConnection::handle_message(const LogBehind& message) {
  if (is_current_stream(message.stream)) outage_monitor_->record_log_behind();
}

void PublisherConnection::handle_message(const CloseStream& message) {
  if (!is_current_stream(message.stream)) return;
  stream_->close(false);
  if (message.error.code == ErrorCode::unavailable) {
    // Withdrawing the leader closes all streams of the channel, possibly the one that this session waits for.
    // handle_tick opens this stream again instead.
    if (message.error.retry_after > 0us && context_.count_connections(message.stream.channel) > 1) return;
    return context_.leaders.report_unavailable(message.stream.channel);
  }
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
  const ChannelEntry* entry = stream_ ? context_.directory.find_channel(stream_->get_key().channel) : nullptr;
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
  if (stream_ && stream_->get_link() == nullptr) {
    if (Link* link = context_.leaders.find_leader_link(stream_->get_key().channel)) handle_leader(*link);
  }
  if (pacer_) pacer_->report_deferred_units();
  if (!is_closed() && state_ != State::accepted) backup_.send_delay_if_due(*writer_, context_.runtime.now());
  if (stream_) check_leader();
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
  if (is_publishing()) pacer_->report_lateness(iteration_time);
}

void PublisherConnection::apply_overload_control() {
  if (is_publishing() && pacer_->apply_overload_control()) update_reading();
}

void PublisherConnection::check_rates() {
  const ChannelEntry* entry = context_.directory.find_channel(stream_->get_key().channel);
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
  reservation_raiser_.raise_if_exceeded(stream_->get_key().channel, request_.channel);
}

void PublisherConnection::end_stream(Error cause) {
  if (stream_->is_end_sent()) return;
  end_cause_ = std::move(cause);
  stream_->discard_deferred_units();
  stream_->send_end(end_cause_->message);
  update_reading();
}

void PublisherConnection::check_leader() {
  const ChannelId channel = stream_->get_key().channel;
  if (context_.directory.is_channel_removed(channel)) return handle_channel_removal(channel);
  // A request that cannot take the channel over must not cause a takeover of its log either.
  if (conflict_) {
    if (context_.runtime.get_observed_time() - state_start_time_ >=
        context_.options.links.get_stall_timeout())
      redirect_publisher("this ingest cannot reach the channel's leader");
    return;
  }

  if (relay_.is_awaited_by(*stream_)) {
    // The answer waits behind units that cannot be read before the replay has ended.
    if (is_reading_paused_)
      return close_with_error({.code = ErrorCode::unavailable, .message = "the leader needs a replay first"});
    outage_monitor_->record_progress();
  }
  switch (outage_monitor_->check_progress(pacer_->get_backlog())) {
    case OutageMonitor::Verdict::wait:
      return;
    case OutageMonitor::Verdict::advise_switch:
      advise_switch();
      return;
    case OutageMonitor::Verdict::redirect_publisher:
      return redirect_publisher("this ingest cannot reach the channel's leader");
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

bool PublisherConnection::advise_switch() {
  if (!can_switch_ || is_closed() || state_ != State::accepted) return false;
  ++context_.counters.switch_advice_count;
  send(SwitchServer{context_.choose_other_ingest()});
  return true;
}

void PublisherConnection::set_state(State state) {
  TRACKSPLIT_CHECK(state != State::awaiting_request);
  state_ = state;
  state_start_time_ = context_.runtime.get_observed_time();
}

void PublisherConnection::update_reading() {
  const bool should_pause = pending_error_ || end_cause_ || pacer_->should_pause_reading() ||
                            stream_->is_window_full() || rates_.is_throttled(context_.runtime.now());
  if (std::exchange(is_reading_paused_, should_pause) != should_pause) {
    connection_->set_reading_paused(should_pause);
  }
}

void PublisherConnection::queue_ack(const PublishProgress& progress) {
  // Only the progress that a leader has reported on the current stream is acknowledged.
  TRACKSPLIT_CHECK(state_ == State::accepted && stream_ && stream_->is_answered());
  writer_->queue_ack(progress);
}

void PublisherConnection::reject_input(Error error) {
  if (!stream_ || !stream_->has_unacknowledged_units()) return close_with_error(error);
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
  detach_channel();
  writer_.reset();
  connection_.reset();
}

std::optional<PublisherActivity> PublisherConnection::describe_activity() const {
  const bool is_standby = is_backup() && state_ != State::accepted && !is_resuming();
  if (is_closed() || !stream_ || is_standby || conflict_) return std::nullopt;
  // One unit of each source is merely on its way.
  const double waiting_count =
      static_cast<double>(stream_->count_unacknowledged_units()) - all_sources.size();
  PublisherActivity activity{.channel = stream_->get_key().channel,
                             .address = connection_->get_remote_address()};
  if (stream_->is_awaiting_progress()) {
    activity.backlog = std::max(
        outage_monitor_->get_time_without_progress(),
        std::chrono::duration_cast<Duration>(1s * waiting_count / std::max(stream_->get_unit_rate(), 1.0)));
  }
  // The gateway publishes every encoder as a backup.
  if (is_backup() && context_.options.describe_encoder) {
    EncoderStatus encoder = context_.options.describe_encoder(request_.channel.name);
    // A backlog still tells the coordinator that the cluster, not the encoder, has stopped the output.
    if (encoder.is_disconnected && !stream_->is_awaiting_progress()) return std::nullopt;
    if (!encoder.address.empty()) activity.address = std::move(encoder.address);
    activity.encoder_problem = std::move(encoder.problem);
  }
  return activity;
}

}  // namespace tracksplit
