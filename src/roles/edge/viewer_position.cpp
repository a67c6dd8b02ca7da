#include "roles/edge/viewer_position.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "roles/edge/feed_selection.h"

namespace tracksplit {
namespace {

/// For this long after a viewer attaches to a feed, the eviction of its next bundle moves it to a replay feed
/// instead of closing it with `too_slow`.
constexpr Duration catch_up_timeout = default_timing.get_stall_timeout();
/// How long WatchAccepted waits for the first bundle of a replay feed. A new leader may have to fetch it.
constexpr Duration replay_start_timeout = default_timing.close_timeout;

}  // namespace

void ViewerPosition::start_reading(ChannelId channel, std::optional<BundleIndex> first_bundle) {
  channel_ = channel;
  next_bundle_ = first_bundle;
  if (request_.cursor && (first_bundle || is_packager())) {
    generation_ = request_.cursor->incarnation;
  } else {
    request_.last_timestamps = {};
  }
  if (is_packager() && !request_.cursor)
    return attach_to_feed(context_.feeds.get_probe_feed(*context_.directory.find_channel(channel)));
  const bool is_resuming = first_bundle && !is_packager();
  if (Feed* feed =
          is_resuming ? context_.feeds.find_replaced_feed(channel, {generation_, *first_bundle}) : nullptr)
    return attach_to_feed(*feed);
  // The viewers that have left another edge together have nearly equal cursors.
  constexpr BundleIndex cursor_margin = 3;
  if (const ChannelEntry* entry = is_resuming ? context_.directory.find_channel(channel) : nullptr)
    context_.feeds.get_live_feed(*entry, true, *first_bundle - std::min(*first_bundle, cursor_margin));
  attach_to_live_feed();
}

void ViewerPosition::start_generation(ChannelId generation, BundleRange margin,
                                      const TrackTimestamps& last_timestamps) {
  left_cursor_ = get_sent_cursor();
  state_ = State::searching;
  generation_ = generation;
  next_bundle_ = left_cursor_.next_bundle;
  margin_ = margin;
  search_start_.reset();
  skip_time_ = 0us;
  request_.last_timestamps = last_timestamps;
  get_encoder().start_splice(Splice(last_timestamps));
  attach_to_feed(*feed_);
}

BundleIndex ViewerPosition::measure_search_distance(BundleIndex index) {
  if (!search_start_) search_start_ = std::min(left_cursor_.next_bundle, feed_->get_cache()->get_video_end());
  return *search_start_ - std::min(index, *search_start_);
}

Duration ViewerPosition::measure_skip_time() {
  const Instant now = context_.runtime.get_observed_time();
  return skip_time_ +=
         std::min(now - std::exchange(last_skip_time_, now), default_timing.get_stall_timeout());
}

void ViewerPosition::end_search(BundleIndex index) {
  state_ = State::seeking;
  next_bundle_ = std::max(index, margin_.first);
}

bool ViewerPosition::change_splice_start() {
  if (state_ == State::searching) {
    end_search(margin_.first);
    return true;
  }
  if (state_ != State::seeking || next_bundle_ >= margin_.end) return false;
  next_bundle_ = margin_.end;
  return true;
}

ReadResult ViewerPosition::attach_to_live_feed() {
  const ChannelEntry* channel = context_.directory.find_channel(channel_);
  if (channel == nullptr)
    return context_.admission.make_redirect(writer_.get_protocol(), "the incarnation has left the directory");
  attach_to_feed(context_.feeds.get_live_feed(*channel, next_bundle_.has_value()));
  return ReadAgain{};
}

void ViewerPosition::record_timestamps() {
  if (!is_streaming() || *next_bundle_ <= first_sent_bundle_) return;
  const TrackTimestamps& sent = feed_->get_last_timestamps(output_index_, *next_bundle_);
  auto& [frame, packet, caption] = request_.last_timestamps;
  frame = std::max(frame, sent.frame);
  packet = std::max(packet, sent.packet);
  caption = std::max(caption, sent.caption);
}

void ViewerPosition::attach_to_feed(Feed& feed) {
  record_timestamps();
  first_sent_bundle_ = next_bundle_.value_or(0);
  feed_ = &feed;
  writer_.clear_blocked();
  attach_time_ = context_.runtime.get_observed_time();
  is_streaming() ? feed.attach_to_output(reader_, output_index_) : feed.attach_reader(reader_);
}

void ViewerPosition::detach_from_feed() {
  reader_.unlink();
  feed_ = nullptr;
}

std::optional<ReadResult> ViewerPosition::select_next_feed() {
  if (!next_bundle_) next_bundle_ = feed_->get_skipped_join_point();
  if (!next_bundle_ || feed_->get_archive()) return std::nullopt;
  const bool has_left_live_feed = !feed_->get_range() && !can_read_live(*feed_, *next_bundle_, false);
  if (has_left_live_feed && is_streaming() && writer_.is_blocked() && !request_.pin_incarnation &&
      get_feed_age() >= catch_up_timeout)
    return make_too_slow_error();
  const Splice* splice = get_encoder().get_splice();
  auto selection = select_feed(context_, *feed_, channel_, *next_bundle_,
                               splice != nullptr && splice->needs_references(), writer_.get_protocol());
  if (auto* error = std::get_if<Error>(&selection)) return std::move(*error);
  Feed* feed = std::get<Feed*>(selection);
  if (feed == nullptr) return std::nullopt;
  attach_to_feed(*feed);
  return ReadAgain{};
}

std::optional<size_t> ViewerPosition::find_output_index() const {
  if (request_.language.empty()) return 0;
  const std::vector<std::string>& languages = feed_->get_languages();
  const auto found = std::ranges::find(languages, request_.language);
  return found == languages.end() ? std::nullopt : std::optional<size_t>(found - languages.begin());
}

std::optional<Error> ViewerPosition::try_accept(bool is_hedging) {
  const std::vector<std::string>& languages = feed_->get_languages();
  if (request_.language.empty()) request_.language = languages.front();
  const std::optional<size_t> output_index = find_output_index();
  if (!output_index) {
    return Error{.code = ErrorCode::unknown_language,
                 .message = fmt::format("the channel's languages are {}", fmt::join(languages, ", "))};
  }
  output_index_ = *output_index;
  const BundleCache& cache = *feed_->get_cache();
  // A viewer that hedges keeps its previous edge until this one has caught up.
  if (is_hedging && next_bundle_ > cache.get_video_end() && feed_->is_incomplete() &&
      get_feed_age() < context_.options.links.silence_timeout)
    return std::nullopt;
  if (is_hedging && feed_->get_range() && next_bundle_ >= cache.get_video_end() && !feed_->is_ended() &&
      get_feed_age() < replay_start_timeout)
    return std::nullopt;
  if (!next_bundle_) choose_first_bundle();
  if (!next_bundle_) return std::nullopt;
  if (generation_ == ChannelId::none) generation_ = choose_generation();
  attach_to_feed(*feed_);
  state_ = State::streaming;
  feed_->attach_to_output(reader_, output_index_);
  writer_.start_stream(*feed_, {generation_, *next_bundle_}, request_.language);
  return std::nullopt;
}

ChannelId ViewerPosition::choose_generation() const {
  const Generations& generations = feed_->get_generations();
  if (!is_packager()) return generations.get_latest();
  // Under a delay, the playlists of an earlier generation may still be playing.
  BundleIndex released_end = all_bundles;
  for (size_t index = 0; index < feed_->get_languages().size(); ++index)
    released_end = std::min(released_end, feed_->get_cache()->get_released_end(index));
  return generations.find_origin(std::max(released_end, *next_bundle_ + 1) - 1);
}

void ViewerPosition::choose_first_bundle() {
  const BundleCache& cache = *feed_->get_cache();
  next_bundle_ = writer_.choose_first_bundle(cache, output_index_);
  // Without a join point, the viewer waits for the next one, unless the stream has ended.
  if (!next_bundle_ && feed_->is_ended()) next_bundle_ = cache.get_video_end();
  // Only the packager names a generation without a bundle.
  if (next_bundle_ && generation_ != ChannelId::none)
    next_bundle_ = std::min(*next_bundle_, get_generation_end() - 1);
}

bool ViewerPosition::send_bundles() {
  if (writer_.is_suspended()) writer_.announce_suspension(*feed_, output_index_);
  return writer_.send_bundles(*feed_, output_index_, *next_bundle_);
}

bool ViewerPosition::has_all_bundles() const {
  const BundleCache* cache = feed_->get_cache();
  if (cache == nullptr) return true;
  const size_t output_index = is_streaming() ? output_index_ : find_output_index().value_or(0);
  return next_bundle_ ? *next_bundle_ >= cache->get_received_end(output_index)
                      : !cache->find_join_point(output_index);
}

Error ViewerPosition::make_too_slow_error() const {
  ++context_.counters.slow_viewer_count;
  return {.code = ErrorCode::too_slow,
          .message = fmt::format("the viewer reads too slowly: next_bundle={} released_end={}", *next_bundle_,
                                 feed_->get_cache()->get_released_end(output_index_))};
}

}  // namespace tracksplit
