#include "roles/edge/viewer_session.h"

#include <fmt/format.h>

#include "roles/edge/viewer_routing.h"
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
  if (state_ == State::watching) context_.admission.release_viewer(request_.channel);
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
  resolve_channel();
  schedule_timer();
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
  if (const auto refusal = context_.admission.admit_viewer(request_, target.incarnation,
                                                           writer_.get_protocol(), writer_.is_internal()))
    return close(*refusal);
  ++context_.counters.admitted_viewer_count;
  set_state(State::watching);
  successors_.set_resolved_channel(target.incarnation);
  position_.start_incarnation(target.incarnation, target.first_bundle);
  advance_state();
}

void ViewerSession::advance_state() {
  ReadResult result = read_feed();
  while (std::holds_alternative<ReadAgain>(result)) result = read_feed();
  if (const auto* error = std::get_if<Error>(&result)) {
    close(*error);
  } else if (std::holds_alternative<WatchEnded>(result)) {
    writer_.send_message(WatchEnded{});
    start_closing();
  }
}

ReadResult ViewerSession::read_feed() {
  if (auto result = salvage_.await_salvage()) return std::move(*result);
  if (position_.get_feed().get_error()) return handle_feed_error();

  const RouteVerdict route = evaluate_route(position_, can_switch_);
  if (route.action == RouteVerdict::Action::redirect) {
    ++context_.counters.cut_off_viewer_count;
    return context_.admission.make_redirect(writer_.get_protocol(), route.reason);
  }
  const bool is_switch_advised = route.action == RouteVerdict::Action::advise_switch;
  is_switch_advised ? switch_advisor_.repeat_advice(request_.channel) : switch_advisor_.reset_backoff();
  // WatchAccepted would make a hedging viewer close its previous connection, although this edge has no
  // output either.
  if (is_switch_advised && !position_.is_streaming()) return AwaitFeed{};

  if (position_.get_feed().get_cache() != nullptr) {
    if (auto result = position_.select_next_feed()) return std::move(*result);
    if (auto result = start_stream()) return std::move(*result);
    if (auto result = send_bundles()) return std::move(*result);
    if (auto result = handle_last_bundle()) return std::move(*result);
  }
  return successors_.handle_idle_feed(is_switch_advised, can_switch_);
}

ReadResult ViewerSession::handle_feed_error() {
  if (auto result = successors_.handle_feed_error()) return std::move(*result);
  const Feed& feed = position_.get_feed();
  if (feed.get_range()) return *feed.get_error();
  // The error of a live feed is not final for the viewer, whose cursor may still be valid at another edge.
  return context_.admission.make_redirect(writer_.get_protocol(), feed.get_error()->message);
}

std::optional<ReadResult> ViewerSession::start_stream() {
  if (position_.is_streaming()) return std::nullopt;
  if (auto result = successors_.choose_start()) return result;
  const bool is_hedging = can_switch_ && !position_.get_feed().get_status().has_only_salvage;
  if (auto error = position_.try_accept(successors_.choose_stream_incarnation(), is_hedging))
    return std::move(*error);
  if (position_.is_streaming()) return std::nullopt;
  return successors_.handle_pending_start();
}

std::optional<ReadResult> ViewerSession::send_bundles() {
  TRACKSPLIT_CHECK(state_ == State::watching && write_group_ == nullptr);
  const bool has_sent = position_.send_bundles();
  if (writer_.is_blocked()) return AwaitFeed{};
  // The session joins only after its own write, so that coalescing never delays a viewer's first bundle.
  if (has_sent && !writer_.is_internal()) join_write_group();
  if (write_group_ != nullptr) return AwaitFeed{};
  if (position_.is_beyond_range()) return ReadAgain{};
  if (!position_.has_all_bundles()) return AwaitFeed{};
  return std::nullopt;
}

std::optional<ReadResult> ViewerSession::handle_last_bundle() {
  writer_.announce_suspension(position_.get_feed(), position_.get_output_index());
  if (auto result = salvage_.move_to_salvage()) return result;
  if (!position_.get_feed().is_ended()) return std::nullopt;
  return successors_.handle_feed_end().value_or(WatchEnded{});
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
  if (state_ == State::watching) context_.admission.release_viewer(request_.channel);
  set_state(State::closing);
  schedule_timer();
}

}  // namespace tracksplit
