#include "roles/edge/viewer_session.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/client/browser_messages.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {
namespace {

constexpr size_t max_request_size = 16 * 1024;
constexpr Duration handshake_timeout = default_timing.close_timeout;
/// A channel that its publisher has just opened may not be in this edge's directory view yet.
constexpr Duration directory_timeout = default_timing.get_reply_timeout();
constexpr Duration channel_start_timeout = control_timing.close_timeout;
/// For this long after a viewer attaches to a feed, the eviction of its next bundle moves it to a replay feed
/// instead of closing it with `too_slow`.
constexpr Duration catch_up_timeout = default_timing.get_stall_timeout();
/// In bundles ahead of the live feed. The maximum exceeds the longest group of pictures.
constexpr BundleIndex min_lookahead_distance = 8;
constexpr BundleIndex max_lookahead_distance = 2048;
constexpr Duration stall_timeout = 2 * default_timing.close_timeout;
constexpr Duration closing_timeout = stall_timeout;

}  // namespace

ViewerSession::ViewerSession(ViewerContext& context, uint64_t id, std::unique_ptr<Connection> connection,
                             ViewerOrigin origin)
    : context_(context),
      connection_(std::move(connection)),
      last_send_time_(context.runtime.now()),
      id_(id),
      is_internal_(origin == ViewerOrigin::internal),
      protocol_(origin == ViewerOrigin::browser ? ViewerProtocol::browser : ViewerProtocol::native),
      can_switch_(origin == ViewerOrigin::browser),
      transition_time_(context.runtime.get_observed_time()),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  connection_->set_max_body_size(max_request_size);
  if (protocol_ == ViewerProtocol::browser) connection_->disable_input_framing();
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string&) { context_.on_finished(id_); }});
  schedule_timer();
}

ViewerSession::~ViewerSession() {
  leave_write_group();
  if (is_admitted_) context_.admission.release_viewer(request_.channel);
}

void ViewerSession::handle_feed_change() {
  const bool was_polling = is_polling();
  advance_state();
  if (was_polling != is_polling()) schedule_timer();
}

void ViewerSession::handle_group_exit(BundleIndex next_bundle, Instant last_send_time) {
  TRACKSPLIT_CHECK(write_group_ != nullptr && next_bundle >= next_bundle_);
  write_group_ = nullptr;
  next_bundle_ = next_bundle;
  last_send_time_ = last_send_time;
  feed_->attach_to_output(*this, output_index_);
  advance_state();
  schedule_timer();
}

void ViewerSession::close(const Error& error) {
  if (state_ == State::closing) return;
  if (!is_admitted_) ++context_.counters.refused_viewer_count;
  send_message(error);
  start_closing();
}

void ViewerSession::redirect_viewer(std::string reason) {
  close(context_.admission.make_redirect(protocol_, std::move(reason)));
}

void ViewerSession::handle_channel_stop(ChannelId channel) {
  if (channel == channel_) close({.code = ErrorCode::channel_ended, .message = stopped_channel_message});
}

void ViewerSession::enforce_token_verdict() {
  if (token_verdict_ == nullptr) return;
  if (const auto refusal = context_.directory.find_token_refusal(*token_verdict_))
    close({.code = ErrorCode::unauthorized, .message = *refusal});
}

bool ViewerSession::send_switch_server() {
  if (!can_switch_ || state_ != State::watching) return false;
  std::string address;
  if (const NodeEntry* edge = context_.topology.find_substitute(request_.channel))
    address = get_viewer_address(*edge, protocol_);
  send_message(
      SwitchServer{address.empty() ? context_.admission.make_redirect(protocol_, {}).redirect : address});
  ++context_.counters.switch_advice_count;
  return true;
}

// SwitchServer is repeated because another edge may reach the mergers again before this one does. The
// exponential backoff bounds the number of hedges while no edge reaches them.
void ViewerSession::repeat_switch_server() {
  const Instant now = context_.runtime.now();
  if (!switch_backoff_) switch_backoff_ = {now, context_.options.links.silence_timeout};
  if (now < switch_backoff_->next_time) return;
  switch_backoff_ = {now + 2 * switch_backoff_->delay, 2 * switch_backoff_->delay};
  send_switch_server();
}

void ViewerSession::handle_frame(const Frame& frame) {
  if (protocol_ == ViewerProtocol::browser) return handle_browser_input(frame.body);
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
  if (is_internal_) {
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
    adaptive_sender_ = std::make_unique<AdaptiveSender>(context_.runtime, *connection_, protocol_, *rendition,
                                                        context_.counters.adaptation);
  }
  state_ = State::awaiting_channel;
  transition_time_ = context_.runtime.get_observed_time();
  resolve_channel();
  schedule_timer();
}

void ViewerSession::handle_timer() {
  const Instant now = context_.runtime.now();
  const Duration state_age = context_.runtime.get_observed_time() - transition_time_;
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
      if (state_ == State::watching && is_blocked_ && now - last_send_time_ >= stall_timeout)
        close_as_too_slow();
      break;
    case State::closing:
      if (!is_accepted_ || connection_->get_queued_size() == 0 || state_age >= closing_timeout)
        return context_.on_finished(id_);
  }
  const bool is_waiting = state_ == State::awaiting_channel ||
                          (state_ == State::watching && !is_blocked_ && write_group_ == nullptr);
  if (is_waiting && now - last_send_time_ >= viewer_heartbeat_interval) {
    if (connection_->get_queued_size() == 0) send_message(Heartbeat{});
    last_send_time_ = now;
  }
  schedule_timer();
}

bool ViewerSession::is_polling() const {
  return is_blocked_ || (adaptive_sender_ != nullptr && adaptive_sender_->is_probing());
}

void ViewerSession::schedule_timer() {
  if (write_group_ != nullptr) return;
  const Instant now = context_.runtime.now();
  Instant deadline = now + viewer_timer_resolution;
  if (state_ == State::closing && !is_accepted_) {
    // A refused connection holds a descriptor on both sides until the edge closes it.
    return timer_->start_at(now);
  }
  if (state_ == State::awaiting_request) {
    deadline = now + viewer_heartbeat_interval;
  } else if (state_ == State::watching && !is_polling()) {
    deadline = last_send_time_ + viewer_heartbeat_interval;
  }
  timer_->start_at(deadline +
                   (viewer_timer_resolution - deadline.time_since_epoch() % viewer_timer_resolution) %
                       viewer_timer_resolution);
}

void ViewerSession::resolve_channel() {
  const Directory& directory = context_.directory;
  const ChannelEntry* latest = directory.find_channel_by_name(request_.channel);
  const ChannelId requested = request_.cursor ? request_.cursor->incarnation : ChannelId::none;
  const ChannelEntry* channel = requested == ChannelId::none ? latest : directory.find_channel(requested);
  std::optional<BundleIndex> first_bundle;
  if (request_.cursor) first_bundle = request_.cursor->next_bundle;

  if (channel == nullptr && requested != ChannelId::none && directory.is_channel_removed(requested)) {
    if (request_.pin_incarnation || latest == nullptr || !latest->is_continuation_of(requested)) {
      return close({.code = ErrorCode::cursor_expired,
                    .message = fmt::format("incarnation={} has expired", to_integer(requested))});
    }
    channel = latest;
    first_bundle.reset();
  }
  const bool is_stopped = channel != nullptr && channel->is_stopped;
  if (directory.is_blocked(BlockKind::channel, request_.channel) ||
      (is_stopped && requested != ChannelId::none))
    return close({.code = ErrorCode::channel_ended, .message = stopped_channel_message});
  if (is_stopped) channel = nullptr;
  // A starting incarnation has no output yet, and admission may still withdraw it.
  const bool is_starting =
      channel != nullptr && channel->id != requested && channel->state == ChannelState::starting;
  const Duration wait_time = context_.runtime.get_observed_time() - transition_time_;
  if (!request_.cursor && wait_time < directory_timeout && context_.feeds.is_recovering_from_pause()) return;
  if (channel == nullptr || is_starting) {
    if (wait_time < (is_starting ? channel_start_timeout : directory_timeout)) return;
    // `unknown_channel` could be wrong here: a cursor shows that the incarnation has existed, and a directory
    // view without nodes has not been received yet.
    if (requested != ChannelId::none || directory.get_nodes().empty()) {
      return redirect_viewer("this edge's directory view is out of date");
    }
    return close({.code = ErrorCode::unknown_channel, .message = "no channel has the requested name"});
  }
  if (channel->name != request_.channel) {
    return close(
        {.code = ErrorCode::invalid_request,
         .message = fmt::format("incarnation={} belongs to another channel", to_integer(requested))});
  }
  if (const auto refusal = context_.admission.admit_viewer(request_, channel->id, protocol_))
    return close(*refusal);
  is_admitted_ = true;
  ++context_.counters.admitted_viewer_count;
  state_ = State::watching;
  start_incarnation(channel->id, first_bundle);
  advance_state();
}

void ViewerSession::start_incarnation(ChannelId channel, std::optional<BundleIndex> first_bundle) {
  channel_ = channel;
  next_bundle_ = first_bundle;
  is_accepted_ = false;
  attach_to_feed(
      context_.feeds.get_live_feed(*context_.directory.find_channel(channel), first_bundle.has_value()));
}

void ViewerSession::advance_state() {
  while (read_feed()) {
  }
}

bool ViewerSession::read_feed() {
  if (feed_->get_error()) return handle_feed_error();
  const FeedStatus& status = feed_->get_status();
  const bool has_successor = status.successor != ChannelId::none && !request_.pin_incarnation;
  // No edge reaches the mergers of a lost incarnation, so its viewers wait here for the successor.
  if (status.is_cut_off && !has_successor) {
    ++context_.counters.cut_off_viewer_count;
    redirect_viewer("this edge cannot reach the channel's mergers");
    return false;
  }
  const bool may_be_cut_off = status.may_be_cut_off && can_switch_ && !has_successor;
  may_be_cut_off ? repeat_switch_server() : switch_backoff_.reset();
  // WatchAccepted would make a hedging viewer close its previous connection, although this edge has no
  // output either.
  if (may_be_cut_off && !is_accepted_) return false;
  if (const BundleCache* cache = feed_->get_cache()) {
    if (next_bundle_ && select_feed()) return true;
    if (state_ == State::closing) return false;
    if (!is_accepted_ && !accept_request()) {
      return state_ == State::watching && status.is_abandoned && move_to_successor();
    }
    if (is_suspended_) announce_suspension();
    const bool has_sent = send_bundles(cache->get_released_end(output_index_));
    if (is_blocked_) return false;
    // The session joins only after its own write, so that coalescing never delays a viewer's first bundle.
    if (has_sent && !is_internal_) join_write_group();
    if (write_group_ != nullptr) return false;
    if (feed_->get_range() && *next_bundle_ >= feed_->get_range()->end) return true;
    if (*next_bundle_ < cache->get_received_end(output_index_)) return false;
    announce_suspension();
    if (feed_->is_ended()) {
      if (find_successor() != nullptr) return move_to_successor();
      if (feed_->is_interrupted() && may_continue()) return false;
      if (feed_->has_salvage()) send_message(SalvageAvailable{});
      send_message(WatchEnded{});
      start_closing();
      return false;
    }
  }
  if (status.is_lost && !(may_continue() && context_.directory.find_channel(channel_)->is_interrupted)) {
    close({.code = ErrorCode::cursor_expired,
           .message = fmt::format("every copy of incarnation={} is lost", to_integer(channel_))});
    return false;
  }
  return status.is_abandoned && move_to_successor();
}

bool ViewerSession::may_continue() const {
  return !request_.pin_incarnation && context_.directory.find_channel(channel_) != nullptr;
}

bool ViewerSession::select_feed() {
  const bool is_live = !feed_->get_range();
  const bool is_salvage = *next_bundle_ >= first_salvage_bundle;
  if (is_live && !is_salvage && *next_bundle_ >= feed_->get_cache()->get_first_index())
    return select_lookahead_feed();
  if (is_live && is_accepted_ && is_blocked_ && !request_.pin_incarnation &&
      context_.runtime.get_observed_time() - transition_time_ >= catch_up_timeout) {
    close_as_too_slow();
    return false;
  }
  const bool is_in_range = !is_live && feed_->get_range()->contains(*next_bundle_);
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  if (channel == nullptr) {
    if (!is_in_range) redirect_viewer("the incarnation has left the directory");
    return false;
  }
  Feed* feed = &context_.feeds.get_live_feed(*channel, true);
  if (is_salvage || feed->get_cache() == nullptr || *next_bundle_ < feed->get_cache()->get_first_index()) {
    if (is_in_range) return false;
    feed = context_.feeds.get_replay_feed(*channel, *next_bundle_);
  } else if (is_in_range && *next_bundle_ > feed->get_cache()->get_video_end()) {
    return false;
  }
  if (feed == nullptr) {
    close({.code = ErrorCode::capacity_exhausted,
           .message =
               fmt::format("this edge has reached max_replay_count={}", context_.options.max_replay_count),
           .retry_after = viewer_heartbeat_interval});
    return false;
  }
  attach_to_feed(*feed);
  return true;
}

// A new live feed starts at the last join point, which the leader may have to read from disk. The bundles at
// the cursor of a viewer that has just left another edge are still in the leader's memory.
bool ViewerSession::select_lookahead_feed() {
  const BundleIndex live_end = feed_->get_cache()->get_video_end();
  if (*next_bundle_ < live_end + min_lookahead_distance ||
      *next_bundle_ > live_end + max_lookahead_distance || !feed_->is_incomplete())
    return false;
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  Feed* feed = channel != nullptr ? context_.feeds.get_lookahead_feed(*channel, *next_bundle_) : nullptr;
  if (feed != nullptr) attach_to_feed(*feed);
  return feed != nullptr;
}

bool ViewerSession::handle_feed_error() {
  if (has_changed_incarnation_ && !is_accepted_ && next_bundle_ &&
      context_.directory.find_channel(channel_) != nullptr) {
    // The successor's first bundles have expired.
    start_incarnation(channel_, std::nullopt);
    return true;
  }
  if (find_successor() != nullptr) return move_to_successor();
  // The error of a live feed is not final for the viewer, whose cursor may still be valid at another edge.
  close(feed_->get_range() ? *feed_->get_error()
                           : context_.admission.make_redirect(protocol_, feed_->get_error()->message));
  return false;
}

const ChannelEntry* ViewerSession::find_successor() const {
  const ChannelEntry* latest = context_.directory.find_channel_by_name(request_.channel);
  return !request_.pin_incarnation && latest != nullptr && latest->is_continuation_of(channel_) ? latest
                                                                                                : nullptr;
}

bool ViewerSession::move_to_successor() {
  const ChannelEntry* successor = find_successor();
  if (successor == nullptr || successor->state == ChannelState::starting) return false;
  // The packager must know whether every edge ends at this bundle.
  const bool has_common_end = feed_ != nullptr && feed_->is_ended() && !feed_->has_salvage();
  if (is_internal_ && is_accepted_ && !has_common_end) send_message(SalvageAvailable{});
  has_changed_incarnation_ = true;
  start_incarnation(successor->id, 0);
  return true;
}

bool ViewerSession::accept_request() {
  const std::vector<std::string>& languages = feed_->get_languages();
  if (request_.language.empty()) request_.language = languages.front();
  output_index_ = std::ranges::find(languages, request_.language) - languages.begin();
  if (output_index_ == languages.size()) {
    close({.code = ErrorCode::unknown_language,
           .message = fmt::format("the channel's languages are {}", fmt::join(languages, ", "))});
    return false;
  }
  // A viewer that hedges keeps its previous edge until this one has caught up.
  if (can_switch_ && next_bundle_ > feed_->get_cache()->get_video_end() && feed_->is_incomplete() &&
      context_.runtime.get_observed_time() - transition_time_ < context_.options.links.silence_timeout)
    return false;
  if (!next_bundle_) {
    next_bundle_ = feed_->get_cache()->find_join_point(output_index_);
    if (next_bundle_ && adaptive_sender_ != nullptr)
      next_bundle_ = adaptive_sender_->choose_first_bundle(*feed_->get_cache(), output_index_, *next_bundle_);
  }
  // Without a join point, the viewer waits for the next one, unless the stream has ended.
  if (!next_bundle_ && feed_->is_ended()) next_bundle_ = feed_->get_cache()->get_video_end();
  if (!next_bundle_) return false;
  is_accepted_ = true;
  attach_to_feed(*feed_);
  send_message(WatchAccepted{.cursor = {channel_, *next_bundle_},
                             .format = feed_->get_format(),
                             .write_interval = context_.options.write_interval});
  if (protocol_ == ViewerProtocol::browser) send_channel_description();
  if (adaptive_sender_ != nullptr) adaptive_sender_->start_stream();
  is_feed_described_ = false;
  return true;
}

void ViewerSession::send_channel_description() {
  ChannelDescription description{.language = request_.language,
                                 .edges = context_.topology.choose_http_addresses(max_listed_edge_count)};
  if (const ChannelEntry* channel = context_.directory.find_channel(channel_))
    description.source_language = channel->source_language;
  for (const std::string& language : feed_->get_languages())
    description.outputs.push_back(
        {language, feed_->get_cache()->is_untranslated(description.outputs.size())});
  send_message(description);
  if (feed_->get_format() == MediaFormat::h264_aac)
    connection_->send_encoded(FragmentCache::get_default_audio_header());
  announced_format_.reset();
}

void ViewerSession::send_feed_description() {
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  if (channel == nullptr || std::exchange(is_feed_described_, true)) return;
  send_message(FeedDescription{.cluster_id = context_.directory.get_cluster_id(),
                               .languages = feed_->get_languages(),
                               .source_language = channel->source_language,
                               .has_per_language_captions = channel->has_per_language_captions,
                               .released_end = feed_->get_cache()->get_released_end(output_index_),
                               .source_caption_outputs = channel->source_caption_outputs});
}

void ViewerSession::announce_suspension() {
  const std::string& reason = feed_->get_suspension_reason();
  if (std::exchange(is_suspended_, !reason.empty()) == reason.empty())
    send_message(ChannelSuspension{reason});
}

bool ViewerSession::send_bundles(BundleIndex end) {
  TRACKSPLIT_CHECK(is_admitted_ && is_accepted_ && write_group_ == nullptr);
  BundleIndex& index = *next_bundle_;
  if (is_internal_ && index < end) send_feed_description();
  size_t sent_count = 0;
  if (adaptive_sender_ != nullptr) {
    sent_count = adaptive_sender_->send_bundles(*feed_, output_index_, index, announced_format_);
  } else {
    for (; index < end && connection_->get_queued_size() < max_viewer_queue_size; ++index, ++sent_count) {
      const SharedFramesPointer frames =
          feed_->collect_frames(protocol_, output_index_, {index, index + 1}, announced_format_,
                                is_internal_ ? all_renditions : best_rendition);
      for (const Bytes& slice : frames->slices) connection_->send_encoded(slice);
    }
  }
  if (sent_count > 0) last_send_time_ = context_.runtime.now();
  context_.counters.sent_bundle_count += sent_count;
  is_blocked_ = index < end;
  return sent_count > 0;
}

void ViewerSession::join_write_group() {
  TRACKSPLIT_CHECK(next_bundle_ == feed_->get_cache()->get_released_end(output_index_));
  if (!can_share_writes()) return;
  write_group_ = context_.write_groups.add_member(*this, *connection_, *feed_, output_index_, protocol_,
                                                  adaptive_sender_ != nullptr);
  if (write_group_ == nullptr) return;
  announced_format_.reset();
  unlink();
  timer_->cancel();
}

void ViewerSession::leave_write_group() {
  if (write_group_ != nullptr) std::exchange(write_group_, nullptr)->remove_member(*this);
}

void ViewerSession::attach_to_feed(Feed& feed) {
  feed_ = &feed;
  is_blocked_ = false;
  transition_time_ = context_.runtime.get_observed_time();
  is_accepted_ ? feed.attach_to_output(*this, output_index_) : feed.attach_reader(*this);
}

void ViewerSession::start_closing() {
  if (protocol_ == ViewerProtocol::browser) connection_->send_encoded(web_socket::encode_close_frame());
  leave_write_group();
  unlink();
  feed_ = nullptr;
  state_ = State::closing;
  transition_time_ = context_.runtime.get_observed_time();
  if (std::exchange(is_admitted_, false)) context_.admission.release_viewer(request_.channel);
  schedule_timer();
}

void ViewerSession::close_as_too_slow() {
  ++context_.counters.slow_viewer_count;
  close({.code = ErrorCode::too_slow,
         .message = fmt::format("the viewer reads too slowly: next_bundle={} released_end={}", *next_bundle_,
                                feed_->get_cache()->get_released_end(output_index_))});
}

}  // namespace tracksplit
