#include "roles/edge/viewer_session.h"

#include <fmt/format.h>

#include "roles/edge/watch_resolution.h"

namespace tracksplit {
namespace {

constexpr size_t max_request_size = 16 * 1024;
constexpr Duration handshake_timeout = default_timing.close_timeout;
constexpr Duration closing_timeout = viewer_stall_timeout;

}  // namespace

ViewerSession::ViewerSession(ViewerContext& context, uint64_t id, std::unique_ptr<Connection> connection,
                             ViewerOrigin origin)
    : context_(context),
      connection_(std::move(connection)),
      writer_(context, *connection_, origin),
      id_(id),
      can_switch_(origin == ViewerOrigin::browser),
      state_start_time_(context.runtime.get_observed_time()),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  connection_->set_max_body_size(max_request_size);
  if (writer_.get_protocol() == ViewerProtocol::browser) connection_->disable_input_framing();
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string&) { context_.on_finished(id_); }});
  schedule_timer();
}

ViewerSession::~ViewerSession() {
  leave_write_group();
  release_admission();
}

void ViewerSession::handle_feed_change() {
  const bool was_polling = writer_.is_polling();
  advance_state();
  if (was_polling != writer_.is_polling()) schedule_timer();
}

void ViewerSession::handle_group_exit(BundleIndex next_bundle, Instant last_send_time) {
  TRACKSPLIT_CHECK(write_group_ != nullptr && next_bundle >= position_.get_next_bundle());
  write_group_ = nullptr;
  position_.set_next_bundle(next_bundle);
  writer_.handle_group_exit(last_send_time);
  position_.get_feed().attach_to_output(*this, position_.get_output_index());
  advance_state();
  schedule_timer();
}

void ViewerSession::close(const Error& error) {
  if (state_ == State::closing) return;
  if (state_ != State::watching) ++context_.counters.refused_viewer_count;
  writer_.send_message(error);
  start_closing();
}

void ViewerSession::redirect_viewer(std::string reason) {
  close(context_.admission.make_redirect(writer_.get_protocol(), std::move(reason)));
}

void ViewerSession::handle_channel_stop(ChannelId channel) {
  if (channel == position_.get_channel())
    close({.code = ErrorCode::channel_ended, .message = stopped_channel_message});
}

void ViewerSession::enforce_token_verdict() {
  if (token_verdict_ == nullptr) return;
  if (const auto refusal = context_.directory.find_token_refusal(*token_verdict_))
    close({.code = ErrorCode::unauthorized, .message = *refusal});
}

bool ViewerSession::send_switch_server() {
  if (!can_switch_ || state_ != State::watching) return false;
  switch_advisor_.send_advice(request_.channel);
  return true;
}

void ViewerSession::advise_relocation(ChannelId channel, const NodeEntry& edge) {
  if (can_switch_ && state_ == State::watching && channel == position_.get_channel())
    switch_advisor_.send_advice(request_.channel, &edge);
}

void ViewerSession::handle_frame(const Frame& frame) {
  if (writer_.get_protocol() == ViewerProtocol::browser) return handle_browser_input(frame.body);
  can_switch_ |= frame.type == Heartbeat::type && state_ == State::awaiting_request;
  if (frame.type == Heartbeat::type || state_ == State::closing) return;
  if (frame.type != WatchRequest::type || state_ != State::awaiting_request) {
    return close(
        {.code = ErrorCode::malformed_message,
         .message = fmt::format("unexpected message type={}: an edge accepts one WatchRequest", frame.type)});
  }
  handle_request(decode<WatchRequest>(frame.body));
}

void ViewerSession::handle_browser_input(const Bytes& input) {
  if (state_ == State::closing) return;
  const auto [pong_frame, is_closed] = control_reader_.read_input(input.as_text());
  if (is_closed) return start_closing();
  if (connection_->get_queued_size() < max_viewer_queue_size) connection_->send_encoded(pong_frame);
}

void ViewerSession::handle_request(WatchRequest request) {
  request_ = std::move(request);
  if (writer_.is_internal()) {
    request_.redirect_count = UINT8_MAX;
  } else if (const auto verdict = context_.options.node.evaluate_token(request_.channel, request_.token)) {
    token_verdict_ = std::make_unique<TokenVerdict>(*verdict);
    enforce_token_verdict();
    if (state_ == State::closing) return;
  }
  if (const std::optional<RenditionIndex> rendition = request_.rendition) {
    if (rendition >= max_rendition_count && rendition != audio_only_rendition) {
      return close({.code = ErrorCode::invalid_request,
                    .message = fmt::format("rendition={} is neither below {} nor {}", *rendition,
                                           max_rendition_count, audio_only_rendition)});
    }
    writer_.enable_adaptation(*rendition);
  }
  set_state(State::awaiting_channel);
  name_watch_ = context_.directory.hold_name(request_.channel);
  if (!context_.directory.is_name_known(request_.channel)) await_name();
  resolve_channel();
  schedule_timer();
}

void ViewerSession::await_name() {
  lookup_lifetime_ = std::make_unique<Lifetime>();
  context_.directory.watch_name(request_.channel, lookup_lifetime_->guard_callback([this] {
    if (state_ != State::awaiting_channel) return;
    resolve_channel();
    schedule_timer();
  }));
}

void ViewerSession::handle_timer() {
  const Instant now = context_.runtime.now();
  const Duration state_age = context_.runtime.get_observed_time() - state_start_time_;
  switch (state_) {
    case State::awaiting_request:
      if (state_age < handshake_timeout) break;
      close({.code = ErrorCode::unavailable,
             .message = fmt::format("no WatchRequest within timeout_s={}", handshake_timeout / 1s)});
      break;
    case State::awaiting_channel:
      resolve_channel();
      break;
    case State::watching:
      advance_state();
      if (state_ == State::watching && writer_.is_blocked() &&
          now - writer_.get_last_send_time() >= viewer_stall_timeout)
        close(position_.make_too_slow_error());
      break;
    case State::closing:
      if (!position_.is_streaming() || connection_->get_queued_size() == 0 || state_age >= closing_timeout)
        return context_.on_finished(id_);
  }
  const bool is_waiting = state_ == State::awaiting_channel ||
                          (state_ == State::watching && !writer_.is_blocked() && write_group_ == nullptr);
  if (is_waiting) writer_.send_heartbeat_if_due();
  schedule_timer();
}

void ViewerSession::schedule_timer() {
  if (write_group_ != nullptr) return;
  const Instant now = context_.runtime.now();
  Instant deadline = now + viewer_timer_resolution;
  if (state_ == State::closing && !position_.is_streaming()) {
    // A refused connection holds a descriptor on both sides until the edge closes it.
    return timer_->start_at(now);
  }
  if (state_ == State::awaiting_request) {
    deadline = now + viewer_heartbeat_interval;
  } else if (state_ == State::watching && !writer_.is_polling()) {
    deadline = writer_.get_last_send_time() + viewer_heartbeat_interval;
  }
  timer_->start_at(deadline +
                   (viewer_timer_resolution - deadline.time_since_epoch() % viewer_timer_resolution) %
                       viewer_timer_resolution);
}

void ViewerSession::resolve_channel() {
  const Duration wait_time = context_.runtime.get_observed_time() - state_start_time_;
  const auto result =
      resolve_watch_request(context_, request_, writer_.get_protocol(), writer_.is_internal(), wait_time);
  if (!result) return;
  if (const auto* error = std::get_if<Error>(&*result)) return close(*error);
  const auto& target = std::get<WatchTarget>(*result);
  if (const auto refusal = context_.admission.admit_viewer(request_, target.channel, writer_.get_protocol(),
                                                           writer_.is_internal()))
    return close(*refusal);
  ++context_.counters.admitted_viewer_count;
  if (writer_.is_internal()) ++context_.internal_viewer_count;
  set_state(State::watching);
  position_.start_reading(target.channel, target.first_bundle);
  advance_state();
}

void ViewerSession::release_admission() {
  if (state_ != State::watching) return;
  context_.admission.release_viewer(request_.channel);
  if (writer_.is_internal()) --context_.internal_viewer_count;
}

void ViewerSession::advance_state() {
  TRACKSPLIT_CHECK(state_ == State::watching && write_group_ == nullptr);
  const ReadResult result = read_feeds(position_, switch_advisor_, can_switch_);
  if (const auto* error = std::get_if<Error>(&result)) {
    close(*error);
  } else if (std::holds_alternative<JoinGroup>(result)) {
    join_write_group();
  } else if (std::holds_alternative<WatchEnded>(result)) {
    writer_.send_message(WatchEnded{});
    start_closing();
  }
}

void ViewerSession::join_write_group() {
  Feed& feed = position_.get_feed();
  const size_t output_index = position_.get_output_index();
  TRACKSPLIT_CHECK(position_.get_next_bundle() == feed.get_cache()->get_released_end(output_index));
  if (!can_share_writes()) return;
  write_group_ = context_.write_groups.add_member(*this, *connection_, feed, output_index,
                                                  writer_.get_protocol(), writer_.is_adaptive());
  if (write_group_ == nullptr) return;
  writer_.handle_group_entry();
  unlink();
  timer_->cancel();
}

void ViewerSession::leave_write_group() {
  if (write_group_ != nullptr) std::exchange(write_group_, nullptr)->remove_member(*this);
}

void ViewerSession::set_state(State state) {
  state_ = state;
  state_start_time_ = context_.runtime.get_observed_time();
}

void ViewerSession::start_closing() {
  if (writer_.get_protocol() == ViewerProtocol::browser)
    connection_->send_encoded(web_socket::encode_close_frame());
  leave_write_group();
  position_.detach_from_feed();
  release_admission();
  set_state(State::closing);
  schedule_timer();
}

}  // namespace tracksplit
