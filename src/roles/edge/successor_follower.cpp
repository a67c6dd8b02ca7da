#include "roles/edge/successor_follower.h"

#include <fmt/format.h>

#include "adapters/directory/incarnations.h"
#include "adapters/directory/orphans.h"

namespace tracksplit {
namespace {

/// Bounds the decoding when all viewers of a channel move at once.
constexpr BundleIndex max_search_distance = 8;

}  // namespace

const ChannelEntry* SuccessorFollower::find_successor() const {
  const WatchRequest& request = position_.get_request();
  return request.pin_incarnation
             ? nullptr
             : find_next_incarnation(get_directory(), request.channel, position_.get_channel());
}

bool SuccessorFollower::move_to_successor() {
  const ChannelEntry* successor = find_successor();
  if (successor == nullptr || successor->state == ChannelState::starting) return false;
  ViewerWriter& writer = position_.get_writer();
  if (!writer.is_internal()) {
    record_last_timestamps();
  } else if (const Feed& feed = position_.get_feed();
             position_.is_streaming() && (!feed.is_ended() || feed.has_salvage())) {
    // The packager must know whether every edge ends at this bundle. It skips no overlap, because the
    // playlists of all edges must have the same segments.
    writer.send_message(SalvageAvailable{});
  }
  has_changed_incarnation_ = true;
  position_.start_incarnation(successor->id, 0);
  return true;
}

void SuccessorFollower::record_last_timestamps() {
  const WatchRequest& request = position_.get_request();
  if (overlap_ == nullptr)
    overlap_ =
        std::make_unique<Overlap>(Overlap{request.cursor ? request.last_timestamps : TrackTimestamps{}});
  const BundleCache* cache = position_.get_feed().get_cache();
  if (!position_.is_streaming() || cache == nullptr) return;
  const size_t output_index = position_.get_output_index();
  const BundleIndex end = std::min(*position_.get_next_bundle(), cache->get_received_end(output_index));
  for (BundleIndex index = std::max(cache->get_first_index(), end - std::min(end, max_search_distance));
       index < end; ++index) {
    const Bundle bundle = cache->decode_bundle(output_index, index);
    overlap_->last_timestamps.add_units(bundle.audio, bundle.video);
  }
}

std::optional<ReadResult> SuccessorFollower::handle_feed_error() {
  const Feed& feed = position_.get_feed();
  if (feed.has_diverged() && position_.is_streaming()) return *feed.get_error();
  const bool is_unread_successor = has_changed_incarnation_ && !position_.is_streaming() &&
                                   position_.get_next_bundle() && position_.find_channel() != nullptr;
  // The packager continues its playlists, and a new viewer has no position to lose.
  const bool is_new_viewer =
      !position_.get_request().cursor && position_.get_state() == ViewerPosition::State::starting;
  if (is_unread_successor && (position_.get_writer().is_internal() || is_new_viewer)) {
    position_.start_incarnation(position_.get_channel(), std::nullopt);
    return ReadAgain{};
  }
  // A discontinuity would hide from the viewer that it misses committed output.
  const bool has_expired = (feed.get_range() || is_unread_successor) &&
                           feed.get_error()->code == ErrorCode::cursor_expired &&
                           position_.get_next_bundle() < first_salvage_bundle;
  if (has_expired || find_successor() == nullptr) return std::nullopt;
  return read_successor();
}

std::optional<ReadResult> SuccessorFollower::choose_start() {
  const ChannelEntry* predecessor = find_playing_predecessor();
  if (predecessor == nullptr) return skip_overlap();
  if (is_awaiting_first_part()) return handle_pending_start();
  position_.start_incarnation(predecessor->id, std::nullopt);
  return ReadAgain{};
}

ReadResult SuccessorFollower::handle_pending_start() {
  if (overlap_ != nullptr && position_.is_beyond_range()) return ReadAgain{};
  const FeedStatus& status = position_.get_feed().get_status();
  const bool has_no_position = !position_.get_next_bundle() && status.may_successor_be_cut_off;
  return status.is_abandoned || has_no_position ? read_successor() : AwaitFeed{};
}

ChannelId SuccessorFollower::choose_stream_incarnation() const {
  // A viewer that resumes in a salvage may know it by its ChannelEntry::salvage_incarnation.
  const std::optional<Cursor>& cursor = position_.get_request().cursor;
  const bool keeps_cursor = cursor && cursor->incarnation != ChannelId::none && !has_changed_incarnation_;
  return keeps_cursor ? cursor->incarnation : position_.get_channel();
}

const ChannelEntry* SuccessorFollower::find_playing_predecessor() const {
  const WatchRequest& request = position_.get_request();
  if (position_.get_next_bundle() || request.cursor || request.pin_incarnation || has_changed_incarnation_)
    return nullptr;
  const BundleCache& cache = *position_.get_feed().get_cache();
  const ReleaseSchedule& schedule = cache.get_schedule();
  const std::optional<size_t> output_index = position_.find_output_index();
  if (!output_index || cache.get_released_end(*output_index) > 0 || schedule.get_delay(*output_index) == 0us)
    return nullptr;
  // Readers are notified of a part before its release.
  if (cache.get_video_end() > 0 &&
      (cache.get_first_index() > 0 ||
       schedule.get_release_time(0, *output_index) <= position_.get_context().runtime.now()))
    return nullptr;
  const ChannelEntry* predecessor = find_previous_incarnation(get_directory(), position_.get_channel());
  return predecessor != nullptr && !predecessor->is_stopped ? predecessor : nullptr;
}

// Only the first part tells whether it is due. An incarnation without units sends none.
bool SuccessorFollower::is_awaiting_first_part() const {
  const Feed& feed = position_.get_feed();
  return feed.get_cache()->get_video_end() == 0 && feed.is_incomplete() &&
         (feed.get_cache()->is_awaiting_backlog() ||
          feed.get_idle_time() < position_.get_context().options.links.silence_timeout);
}

std::optional<ReadResult> SuccessorFollower::skip_overlap() {
  const std::optional<size_t> output_index = position_.find_output_index();
  if (overlap_ == nullptr || !output_index) return std::nullopt;
  if (skip_repeated_bundles(*output_index)) {
    overlap_ = nullptr;
    return std::nullopt;
  }
  if (position_.is_beyond_range()) return ReadAgain{};
  const Feed& feed = position_.get_feed();
  // Only an accepted viewer is told of these states. The timestamps stay for a further successor.
  if (feed.is_ended() || feed.get_status().is_lost) return std::nullopt;
  if (!overlap_->splice) {
    // A successor that is lost before its first bundle has its acknowledged units in its salvage.
    if (feed.get_status().has_only_salvage || !feed.get_suspension_reason().empty()) return std::nullopt;
  } else if (position_.get_feed_age() >= viewer_stall_timeout) {
    return Error{
        .code = ErrorCode::cursor_expired,
        .message = fmt::format("incarnation={} has no keyframe after the viewer's last timestamp within "
                               "timeout_s={}",
                               to_integer(position_.get_channel()), viewer_stall_timeout / 1s)};
  }
  return handle_pending_start();
}

bool SuccessorFollower::skip_repeated_bundles(size_t output_index) {
  const TrackTimestamps& last_timestamps = overlap_->last_timestamps;
  if (!last_timestamps.frame && !last_timestamps.packet) return true;
  const BundleCache& cache = *position_.get_feed().get_cache();
  const BundleIndex end = cache.get_received_end(output_index);
  if (position_.get_next_bundle() == 0) {
    overlap_->splice.reset();
    for (BundleIndex index = 0; index < std::min(end, max_search_distance) && !overlap_->splice; ++index) {
      if (repeats_media(cache.decode_bundle(output_index, index), last_timestamps))
        overlap_->splice.emplace(last_timestamps, Splice::Precision::join_point);
    }
  }
  if (!overlap_->splice) return end > 0;
  for (BundleIndex index = *position_.get_next_bundle(); index < end; position_.set_next_bundle(++index)) {
    Bundle bundle = cache.decode_bundle(output_index, index);
    if (overlap_->splice->add_bundle(bundle, cache.get_entry(index).is_join_point) != Splice::Action::skip)
      return true;
  }
  return false;
}

std::optional<ReadResult> SuccessorFollower::handle_feed_end() {
  if (const ChannelEntry* successor = find_successor();
      successor != nullptr && !is_next_broadcast(*successor))
    return read_successor();
  if (awaits_successor()) return AwaitFeed{};
  const Feed& feed = position_.get_feed();
  const std::optional<UnverifiedEnd> end = feed.get_unverified_end();
  const ChannelEntry* channel = end ? position_.find_channel() : nullptr;
  const bool is_truncated =
      feed.is_truncated() || (channel != nullptr && lacks_acknowledged_units(*channel, end->last_timestamps));
  // The session's timer repeats this check.
  if (!is_truncated && channel != nullptr && end->report_timeout > 0us) return AwaitFeed{};
  if (feed.has_salvage()) position_.get_writer().send_message(SalvageAvailable{});
  if (!is_truncated) return std::nullopt;
  return Error{
      .code = ErrorCode::cursor_expired,
      .message = fmt::format("the rest of incarnation={} is lost", to_integer(position_.get_channel()))};
}

// A coordinator that is cut off from a log cannot learn of its end, and starts the next show as a successor.
bool SuccessorFollower::is_next_broadcast(const ChannelEntry& successor) const {
  const ChannelEntry* channel = position_.find_channel();
  return !position_.get_feed().is_interrupted() && channel != nullptr && successor.id > resolved_channel_ &&
         successor.session_id != channel->session_id &&
         !channel->previous_end.has_replaced_session(successor.session_id);
}

bool SuccessorFollower::may_continue() const {
  return !position_.get_request().pin_incarnation && position_.find_channel() != nullptr;
}

bool SuccessorFollower::awaits_successor() const {
  if (!position_.get_feed().is_interrupted() || !may_continue()) return false;
  // The operator may have ended the broadcast after the feed's end.
  const ChannelEntry& channel = *position_.find_channel();
  return channel.state != ChannelState::ended || !channel.is_ended_by_operator;
}

ReadResult SuccessorFollower::handle_idle_feed(bool is_switch_advised, bool can_switch) {
  const FeedStatus& status = position_.get_feed().get_status();
  if (status.is_lost && !(may_continue() && position_.find_channel()->is_interrupted)) {
    return Error{
        .code = ErrorCode::cursor_expired,
        .message = fmt::format("every copy of incarnation={} is lost", to_integer(position_.get_channel()))};
  }
  // The successor's feed redirects a viewer that cannot hedge.
  const bool needs_redirect =
      status.is_successor_probably_cut_off && !can_switch && !position_.get_writer().is_internal();
  return (status.is_abandoned && !is_switch_advised) || needs_redirect ? read_successor() : AwaitFeed{};
}

}  // namespace tracksplit
