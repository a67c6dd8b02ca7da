#include "roles/edge/viewer_session.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "adapters/directory/incarnations.h"
#include "adapters/directory/orphans.h"
#include "protocol/client/rendition_messages.h"
#include "protocol/peer/live_salvage.h"
#include "roles/edge/feed_selection.h"
#include "roles/edge/watch_resolution.h"

namespace tracksplit {
namespace {

constexpr size_t max_request_size = 16 * 1024;
constexpr Duration handshake_timeout = default_timing.close_timeout;
/// For this long after a viewer attaches to a feed, the eviction of its next bundle moves it to a replay feed
/// instead of closing it with `too_slow`.
constexpr Duration catch_up_timeout = default_timing.get_stall_timeout();
constexpr Duration stall_timeout = 2 * default_timing.close_timeout;
constexpr Duration closing_timeout = stall_timeout;

std::optional<SourceTime> find_bundle_timestamp(const BundleCache& cache, size_t output_index,
                                                BundleIndex index) {
  const std::optional<Unit> unit = cache.find_main_unit(output_index, index);
  return unit ? std::optional(unit->timestamp) : std::nullopt;
}

}  // namespace

ViewerSession::ViewerSession(ViewerContext& context, uint64_t id, std::unique_ptr<Connection> connection,
                             ViewerOrigin origin)
    : context_(context),
      connection_(std::move(connection)),
      writer_(context, *connection_, origin),
      id_(id),
      can_switch_(origin == ViewerOrigin::browser),
      is_internal_(origin == ViewerOrigin::internal),
      transition_time_(context.runtime.get_observed_time()),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  connection_->set_max_body_size(max_request_size);
  if (writer_.get_protocol() == ViewerProtocol::browser) connection_->disable_input_framing();
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string&) { context_.on_finished(id_); }});
  schedule_timer();
}

ViewerSession::~ViewerSession() {
  leave_write_group();
  if (is_admitted_) context_.admission.release_viewer(request_.channel);
}

void ViewerSession::handle_feed_change() {
  const bool was_polling = writer_.is_polling();
  advance_state();
  if (was_polling != writer_.is_polling()) schedule_timer();
}

void ViewerSession::handle_group_exit(BundleIndex next_bundle, Instant last_send_time) {
  TRACKSPLIT_CHECK(write_group_ != nullptr && next_bundle >= next_bundle_);
  write_group_ = nullptr;
  next_bundle_ = next_bundle;
  writer_.handle_group_exit(last_send_time);
  feed_->attach_to_output(*this, output_index_);
  advance_state();
  schedule_timer();
}

void ViewerSession::close(const Error& error) {
  if (state_ == State::closing) return;
  if (!is_admitted_) ++context_.counters.refused_viewer_count;
  writer_.send_message(error);
  start_closing();
}

void ViewerSession::redirect_viewer(std::string reason) {
  close(context_.admission.make_redirect(writer_.get_protocol(), std::move(reason)));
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
      if (state_ == State::watching && writer_.is_blocked() &&
          now - writer_.get_last_send_time() >= stall_timeout)
        close_as_too_slow();
      break;
    case State::closing:
      if (!is_accepted_ || connection_->get_queued_size() == 0 || state_age >= closing_timeout)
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
  if (state_ == State::closing && !is_accepted_) {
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
  const Duration wait_time = context_.runtime.get_observed_time() - transition_time_;
  const auto result =
      resolve_watch_request(context_, request_, writer_.get_protocol(), writer_.is_internal(), wait_time);
  if (!result) return;
  if (const auto* error = std::get_if<Error>(&*result)) return close(*error);
  const auto& target = std::get<WatchTarget>(*result);
  if (const auto refusal =
          context_.admission.admit_viewer(request_, target.incarnation, writer_.get_protocol(), is_internal_))
    return close(*refusal);
  is_admitted_ = true;
  ++context_.counters.admitted_viewer_count;
  state_ = State::watching;
  resolved_channel_ = target.incarnation;
  start_incarnation(target.incarnation, target.first_bundle);
  advance_state();
}

void ViewerSession::start_incarnation(ChannelId channel, std::optional<BundleIndex> first_bundle) {
  channel_ = channel;
  next_bundle_ = first_bundle;
  is_accepted_ = false;
  salvage_ = nullptr;
  attach_to_feed(
      context_.feeds.get_live_feed(*context_.directory.find_channel(channel), first_bundle.has_value()));
}

void ViewerSession::advance_state() {
  while (read_feed()) {
  }
}

bool ViewerSession::read_feed() {
  if (salvage_ != nullptr && salvage_->is_pending) return await_salvage();
  if (feed_->get_error()) return handle_feed_error();
  const FeedStatus& status = feed_->get_status();
  const bool has_successor = status.successor != ChannelId::none && !request_.pin_incarnation;
  // No edge reaches the mergers of a lost incarnation, so its viewers wait here for the successor.
  if ((status.is_cut_off || (status.is_probably_cut_off && !can_switch_ && !is_internal_)) &&
      !has_successor) {
    ++context_.counters.cut_off_viewer_count;
    redirect_viewer("this edge cannot reach the channel's mergers");
    return false;
  }
  const bool has_all_bundles =
      feed_->get_cache() == nullptr || next_bundle_ >= feed_->get_cache()->get_received_end(output_index_);
  const bool is_beyond_copy =
      status.may_be_behind && next_bundle_ && *next_bundle_ < first_salvage_bundle && has_all_bundles;
  // If the quorum is really lost, the viewer returns with a cursor, and then waits before its next attempt.
  if (is_beyond_copy && status.is_probably_behind && !can_switch_ && !is_internal_ && !has_successor &&
      (!request_.cursor || context_.runtime.get_observed_time() - transition_time_ >= max_output_delay)) {
    ++context_.counters.cut_off_viewer_count;
    redirect_viewer("this edge cannot reach the channel's leader");
    return false;
  }
  const bool may_be_cut_off =
      can_switch_ && (has_successor ? status.may_successor_be_cut_off && has_all_bundles
                                    : status.may_be_cut_off || is_beyond_copy);
  may_be_cut_off ? switch_advisor_.repeat_advice(request_.channel) : switch_advisor_.reset_backoff();
  // WatchAccepted would make a hedging viewer close its previous connection, although this edge has no
  // output either.
  if (may_be_cut_off && !is_accepted_) return false;
  if (const BundleCache* cache = feed_->get_cache()) {
    if (next_bundle_ && update_feed()) return true;
    if (state_ == State::closing) return false;
    const ChannelEntry* predecessor = find_playing_predecessor();
    if (predecessor != nullptr && !is_awaiting_first_part()) {
      start_incarnation(predecessor->id, std::nullopt);
      return true;
    }
    if (!is_accepted_ && (predecessor != nullptr || !skip_overlap() || !accept_request())) {
      if (state_ != State::watching) return false;
      if (overlap_filter_ != nullptr && feed_->get_range() && next_bundle_ >= feed_->get_range()->end)
        return true;
      const bool has_no_position = !next_bundle_ && status.may_successor_be_cut_off;
      return (status.is_abandoned || has_no_position) && move_to_successor();
    }
    if (writer_.is_suspended()) writer_.announce_suspension(*feed_, output_index_);
    TRACKSPLIT_CHECK(is_admitted_ && is_accepted_ && write_group_ == nullptr);
    const bool has_sent = writer_.send_bundles(*feed_, output_index_, *next_bundle_);
    if (writer_.is_blocked()) return false;
    // The session joins only after its own write, so that coalescing never delays a viewer's first bundle.
    if (has_sent && !writer_.is_internal()) join_write_group();
    if (write_group_ != nullptr) return false;
    if (feed_->get_range() && *next_bundle_ >= feed_->get_range()->end) return true;
    if (*next_bundle_ < cache->get_received_end(output_index_)) return false;
    writer_.announce_suspension(*feed_, output_index_);
    if (has_further_salvage() && move_to_salvage()) return true;
    if (state_ == State::closing) return false;
    if (*next_bundle_ == first_salvage_bundle && feed_->get_live_salvage_start() != 0) {
      // The log may continue, so its salvage has indexes of its own.
      next_bundle_ = feed_->get_live_salvage_start();
      writer_.send_message(BundlesSkipped{first_salvage_bundle, *next_bundle_});
      return true;
    }
    if (feed_->is_ended()) {
      if (const ChannelEntry* successor = find_successor(); successor && !is_next_broadcast(*successor))
        return move_to_successor();
      if (awaits_successor()) return false;
      const std::optional<UnverifiedEnd> end = feed_->get_unverified_end();
      const ChannelEntry* channel = end ? context_.directory.find_channel(channel_) : nullptr;
      const bool is_truncated =
          feed_->is_truncated() ||
          (channel != nullptr && lacks_acknowledged_units(*channel, end->last_timestamps));
      // The session's timer repeats this check.
      if (!is_truncated && channel != nullptr && end->report_timeout > 0us) return false;
      if (feed_->has_salvage()) writer_.send_message(SalvageAvailable{});
      if (is_truncated) {
        close({.code = ErrorCode::cursor_expired,
               .message = fmt::format("the rest of incarnation={} is lost", to_integer(channel_))});
        return false;
      }
      writer_.send_message(WatchEnded{});
      start_closing();
      return false;
    }
  }
  if (status.is_lost && !(may_continue() && context_.directory.find_channel(channel_)->is_interrupted)) {
    close({.code = ErrorCode::cursor_expired,
           .message = fmt::format("every copy of incarnation={} is lost", to_integer(channel_))});
    return false;
  }
  // The successor's feed redirects a viewer that cannot hedge.
  const bool needs_redirect = status.is_successor_probably_cut_off && !can_switch_ && !is_internal_;
  return ((status.is_abandoned && !may_be_cut_off) || needs_redirect) && move_to_successor();
}

bool ViewerSession::may_continue() const {
  return !request_.pin_incarnation && context_.directory.find_channel(channel_) != nullptr;
}

bool ViewerSession::awaits_successor() const {
  if (!feed_->is_interrupted() || !may_continue()) return false;
  // The operator may have ended the broadcast after the feed's end.
  const ChannelEntry& channel = *context_.directory.find_channel(channel_);
  return channel.state != ChannelState::ended || !channel.is_ended_by_operator;
}

bool ViewerSession::update_feed() {
  const bool has_left_live_feed = !feed_->get_range() && !can_read_live(*feed_, *next_bundle_);
  if (has_left_live_feed && is_accepted_ && writer_.is_blocked() && !request_.pin_incarnation &&
      context_.runtime.get_observed_time() - transition_time_ >= catch_up_timeout) {
    close_as_too_slow();
    return false;
  }
  const auto selection = select_feed(context_, *feed_, channel_, *next_bundle_, writer_.get_protocol());
  if (const auto* error = std::get_if<Error>(&selection)) {
    close(*error);
    return false;
  }
  Feed* feed = std::get<Feed*>(selection);
  if (feed != nullptr) attach_to_feed(*feed);
  return feed != nullptr;
}

bool ViewerSession::handle_feed_error() {
  if (feed_->has_diverged() && is_accepted_) {
    close(*feed_->get_error());
    return false;
  }
  const bool is_unread_successor = has_changed_incarnation_ && !is_accepted_ && next_bundle_ &&
                                   context_.directory.find_channel(channel_) != nullptr;
  // The packager continues its playlists, and a new viewer has no position to lose.
  if (is_unread_successor && (is_internal_ || (!request_.cursor && !has_started_stream_))) {
    start_incarnation(channel_, std::nullopt);
    return true;
  }
  // A discontinuity would hide from the viewer that it misses committed output.
  const bool has_expired = (feed_->get_range() || is_unread_successor) &&
                           feed_->get_error()->code == ErrorCode::cursor_expired &&
                           next_bundle_ < first_salvage_bundle;
  if (!has_expired && find_successor() != nullptr) return move_to_successor();
  // The error of a live feed is not final for the viewer, whose cursor may still be valid at another edge.
  close(feed_->get_range()
            ? *feed_->get_error()
            : context_.admission.make_redirect(writer_.get_protocol(), feed_->get_error()->message));
  return false;
}

const ChannelEntry* ViewerSession::find_successor() const {
  return request_.pin_incarnation ? nullptr
                                  : find_next_incarnation(context_.directory, request_.channel, channel_);
}

// A coordinator that is cut off from a log cannot learn of its end, and starts the next show as a successor.
bool ViewerSession::is_next_broadcast(const ChannelEntry& successor) const {
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  return !feed_->is_interrupted() && channel != nullptr && successor.id > resolved_channel_ &&
         successor.session_id != channel->session_id &&
         !channel->previous_end.has_replaced_session(successor.session_id);
}

const ChannelEntry* ViewerSession::find_playing_predecessor() const {
  if (next_bundle_ || request_.cursor || request_.pin_incarnation || has_changed_incarnation_) return nullptr;
  const BundleCache& cache = *feed_->get_cache();
  const size_t output_index = find_output_index();
  if (output_index == feed_->get_languages().size() || cache.get_released_end(output_index) > 0)
    return nullptr;
  const ReleaseSchedule& schedule = cache.get_schedule();
  if (schedule.get_delay(output_index) == 0us) return nullptr;
  // Readers are notified of a part before its release.
  if (cache.get_video_end() > 0 &&
      (cache.get_first_index() > 0 || schedule.get_release_time(0, output_index) <= context_.runtime.now()))
    return nullptr;
  const ChannelEntry* predecessor = find_previous_incarnation(context_.directory, channel_);
  return predecessor != nullptr && !predecessor->is_stopped ? predecessor : nullptr;
}

// Only the first part tells whether it is due. An incarnation without units sends none.
bool ViewerSession::is_awaiting_first_part() const {
  const BundleCache& cache = *feed_->get_cache();
  return cache.get_video_end() == 0 && feed_->is_incomplete() &&
         (cache.is_awaiting_backlog() || feed_->get_idle_time() < context_.options.links.silence_timeout);
}

size_t ViewerSession::find_output_index() const {
  const std::vector<std::string>& languages = feed_->get_languages();
  return request_.language.empty() ? 0 : std::ranges::find(languages, request_.language) - languages.begin();
}

bool ViewerSession::move_to_successor() {
  const ChannelEntry* successor = find_successor();
  if (successor == nullptr || successor->state == ChannelState::starting) return false;
  // The packager must know whether every edge ends at this bundle.
  const bool has_common_end = feed_ != nullptr && feed_->is_ended() && !feed_->has_salvage();
  if (writer_.is_internal() && is_accepted_ && !has_common_end) writer_.send_message(SalvageAvailable{});
  // The playlists of all edges must have the same segments, and mark the discontinuity.
  if (is_accepted_ && !is_internal_ && feed_->get_cache() != nullptr) {
    if (overlap_filter_ == nullptr) overlap_filter_ = std::make_unique<OverlapFilter>();
    overlap_filter_->record_position(*feed_->get_cache(), output_index_, *next_bundle_);
  }
  has_changed_incarnation_ = true;
  start_incarnation(successor->id, 0);
  return true;
}

bool ViewerSession::skip_overlap() {
  const size_t output_index = find_output_index();
  if (overlap_filter_ == nullptr || output_index == feed_->get_languages().size()) return true;
  if (overlap_filter_->skip_bundles(*feed_->get_cache(), output_index, *next_bundle_)) {
    overlap_filter_ = nullptr;
    return true;
  }
  if (feed_->get_range() && *next_bundle_ >= feed_->get_range()->end) return false;
  // Only an accepted viewer is told of these states. The filter stays for a further successor.
  if (feed_->is_ended() || feed_->get_status().is_lost) return true;
  // A successor that is lost before its first bundle has its acknowledged units in its salvage.
  if (!overlap_filter_->has_overlap())
    return feed_->get_status().has_only_salvage || !feed_->get_suspension_reason().empty();
  if (context_.runtime.get_observed_time() - transition_time_ >= stall_timeout) {
    close({.code = ErrorCode::cursor_expired,
           .message = fmt::format("incarnation={} has no keyframe after the viewer's last timestamp within "
                                  "timeout_s={}",
                                  to_integer(channel_), stall_timeout / 1s)});
  }
  return false;
}

bool ViewerSession::has_further_salvage() const {
  if (*next_bundle_ < first_salvage_bundle)
    return feed_->get_status().has_only_salvage || feed_->has_salvage();
  // The packager names its files by one salvage.
  return !is_internal_ && *next_bundle_ <= feed_->get_last_resumable_bundle();
}

ChannelId ViewerSession::choose_salvage_incarnation(const ChannelEntry& channel) const {
  if (request_.accepts_salvage) return stream_incarnation_;
  const ChannelId next = stream_incarnation_ == channel_ ? channel.salvage_incarnation
                                                         : ChannelId{to_integer(stream_incarnation_) + 1};
  return is_salvage_incarnation(channel, next) ? next : ChannelId::none;
}

bool ViewerSession::is_salvage_answer_current() const {
  if (salvage_ == nullptr || salvage_->origin != *next_bundle_) return false;
  if (salvage_->origin >= first_salvage_bundle) return true;
  return feed_->get_resubscription_time() <= salvage_->answer_time &&
         context_.runtime.now() < salvage_->answer_time + context_.options.links.silence_timeout;
}

bool ViewerSession::move_to_salvage() {
  const BundleIndex origin = *next_bundle_;
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  if (request_.pin_incarnation || channel == nullptr || is_salvage_answer_current()) return false;
  const ChannelId incarnation = choose_salvage_incarnation(*channel);
  // The packager's probe must find an incarnation that has a log.
  if (incarnation == ChannelId::none || (incarnation != channel_ && writer_.is_internal())) return false;
  const BundleIndex output_bundle =
      origin < first_salvage_bundle ? origin : LiveSalvageId::find_output_bundle(origin);
  const BundleIndex tail_start = origin < first_salvage_bundle ? 0 : feed_->get_live_salvage_start();
  Feed* feed = find_salvage_feed(
      *channel, tail_start != 0 ? tail_start : LiveSalvageId{output_bundle}.get_first_bundle());
  if (feed == nullptr) return false;
  // A tail may start with a frame that precedes the viewer's last packet.
  const auto previous_timestamp =
      tail_start != 0 ? std::nullopt : find_bundle_timestamp(*feed_->get_cache(), output_index_, origin - 1);
  salvage_ =
      std::make_unique<SalvageRequest>(SalvageRequest{incarnation, origin, previous_timestamp, tail_start});
  attach_to_feed(*feed);
  return true;
}

Feed* ViewerSession::find_salvage_feed(const ChannelEntry& channel, BundleIndex index) {
  Feed* feed = context_.feeds.get_salvage_feed(channel, index);
  if (feed == nullptr) close(make_replay_limit_error(context_.options));
  return feed;
}

bool ViewerSession::await_salvage() {
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  const BundleIndex start = salvage_->start;
  if (start == 0 && feed_->get_live_salvage_start() >= first_live_salvage_bundle && channel != nullptr) {
    salvage_->start = feed_->get_live_salvage_start();
    Feed* feed = find_salvage_feed(*channel, salvage_->start);
    if (feed != nullptr) attach_to_feed(*feed);
    return feed != nullptr;
  }
  const BundleCache* cache = feed_->get_cache();
  const auto timestamp =
      cache != nullptr ? find_bundle_timestamp(*cache, output_index_, start) : std::nullopt;
  const FeedStatus& status = feed_->get_status();
  if (!timestamp && feed_->is_incomplete() && !status.is_abandoned && !status.is_cut_off && !status.is_lost)
    return false;
  salvage_->is_pending = false;
  salvage_->answer_time = context_.runtime.now();
  // The uncommitted end of a former leader's log can differ from the log that the viewer has read.
  if (timestamp > salvage_->previous_timestamp && start > salvage_->origin) {
    std::exchange(stream_incarnation_, salvage_->incarnation) == salvage_->incarnation
        ? writer_.send_message(BundlesSkipped{salvage_->origin, start})
        : writer_.start_stream(*feed_, {salvage_->incarnation, start}, request_.language);
    next_bundle_ = start;
  } else if (channel != nullptr) {
    attach_to_feed(context_.feeds.get_live_feed(*channel, true));
  } else if (!move_to_successor()) {
    redirect_viewer("the incarnation has left the directory");
    return false;
  }
  return true;
}

bool ViewerSession::accept_request() {
  const std::vector<std::string>& languages = feed_->get_languages();
  if (request_.language.empty()) request_.language = languages.front();
  output_index_ = find_output_index();
  if (output_index_ == languages.size()) {
    close({.code = ErrorCode::unknown_language,
           .message = fmt::format("the channel's languages are {}", fmt::join(languages, ", "))});
    return false;
  }
  // A viewer that hedges keeps its previous edge until this one has caught up.
  if (can_switch_ && next_bundle_ > feed_->get_cache()->get_video_end() && feed_->is_incomplete() &&
      !feed_->get_status().has_only_salvage &&
      context_.runtime.get_observed_time() - transition_time_ < context_.options.links.silence_timeout)
    return false;
  if (!next_bundle_) next_bundle_ = writer_.choose_first_bundle(*feed_->get_cache(), output_index_);
  // Without a join point, the viewer waits for the next one, unless the stream has ended.
  if (!next_bundle_ && feed_->is_ended()) next_bundle_ = feed_->get_cache()->get_video_end();
  if (!next_bundle_) return false;
  is_accepted_ = has_started_stream_ = true;
  attach_to_feed(*feed_);
  // A viewer that resumes in a salvage may know it by its ChannelEntry::salvage_incarnation.
  const bool keeps_cursor =
      request_.cursor && request_.cursor->incarnation != ChannelId::none && !has_changed_incarnation_;
  stream_incarnation_ = keeps_cursor ? request_.cursor->incarnation : channel_;
  writer_.start_stream(*feed_, {stream_incarnation_, *next_bundle_}, request_.language);
  return true;
}

void ViewerSession::join_write_group() {
  TRACKSPLIT_CHECK(next_bundle_ == feed_->get_cache()->get_released_end(output_index_));
  if (!can_share_writes()) return;
  write_group_ = context_.write_groups.add_member(*this, *connection_, *feed_, output_index_,
                                                  writer_.get_protocol(), writer_.is_adaptive());
  if (write_group_ == nullptr) return;
  writer_.handle_group_entry();
  unlink();
  timer_->cancel();
}

void ViewerSession::leave_write_group() {
  if (write_group_ != nullptr) std::exchange(write_group_, nullptr)->remove_member(*this);
}

void ViewerSession::attach_to_feed(Feed& feed) {
  feed_ = &feed;
  writer_.clear_blocked();
  transition_time_ = context_.runtime.get_observed_time();
  is_accepted_ ? feed.attach_to_output(*this, output_index_) : feed.attach_reader(*this);
}

void ViewerSession::start_closing() {
  if (writer_.get_protocol() == ViewerProtocol::browser)
    connection_->send_encoded(web_socket::encode_close_frame());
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
