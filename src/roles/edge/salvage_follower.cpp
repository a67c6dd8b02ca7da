#include "roles/edge/salvage_follower.h"

#include "adapters/directory/incarnations.h"
#include "protocol/client/rendition_messages.h"
#include "protocol/peer/live_salvage.h"
#include "roles/edge/feed_selection.h"

namespace tracksplit {

std::optional<SourceTime> SalvageFollower::find_timestamp(BundleIndex index) const {
  const BundleCache* cache = position_.get_feed().get_cache();
  const auto unit =
      cache != nullptr ? cache->find_main_unit(position_.get_output_index(), index) : std::nullopt;
  return unit ? std::optional(unit->timestamp) : std::nullopt;
}

std::optional<ReadResult> SalvageFollower::move_to_salvage() {
  if (auto result = has_further_salvage() ? request_salvage() : std::nullopt) return result;
  const BundleIndex start = position_.get_feed().get_live_salvage_start();
  if (position_.get_next_bundle() != first_salvage_bundle || start == 0) return std::nullopt;
  // The log may continue, so its salvage has indexes of its own.
  position_.set_next_bundle(start);
  position_.get_writer().send_message(BundlesSkipped{first_salvage_bundle, start});
  return ReadAgain{};
}

bool SalvageFollower::has_further_salvage() const {
  const Feed& feed = position_.get_feed();
  const BundleIndex next_bundle = *position_.get_next_bundle();
  if (next_bundle < first_salvage_bundle) return feed.get_status().has_only_salvage || feed.has_salvage();
  // The packager names its files by one salvage.
  return !position_.get_writer().is_internal() && next_bundle <= feed.get_last_resumable_bundle();
}

ChannelId SalvageFollower::choose_incarnation(const ChannelEntry& channel) const {
  const ChannelId current = position_.get_stream_incarnation();
  if (position_.get_request().accepts_salvage) return current;
  const ChannelId next =
      current == channel.id ? channel.salvage_incarnation : ChannelId{to_integer(current) + 1};
  return is_salvage_incarnation(channel, next) ? next : ChannelId::none;
}

bool SalvageFollower::is_answer_current() const {
  if (request_ == nullptr || request_->channel != position_.get_channel() ||
      request_->origin != position_.get_next_bundle())
    return false;
  if (request_->origin >= first_salvage_bundle) return true;
  const ViewerContext& context = position_.get_context();
  return position_.get_feed().get_resubscription_time() <= *request_->answer_time &&
         context.runtime.now() < *request_->answer_time + context.options.links.silence_timeout;
}

std::optional<ReadResult> SalvageFollower::request_salvage() {
  const BundleIndex origin = *position_.get_next_bundle();
  const ChannelEntry* channel = position_.find_channel();
  if (position_.get_request().pin_incarnation || channel == nullptr || is_answer_current())
    return std::nullopt;
  const ChannelId incarnation = choose_incarnation(*channel);
  // The packager's probe must find an incarnation that has a log.
  if (incarnation == ChannelId::none || (incarnation != channel->id && position_.get_writer().is_internal()))
    return std::nullopt;
  const bool is_output = origin < first_salvage_bundle;
  const BundleIndex output_bundle = is_output ? origin : LiveSalvageId::find_output_bundle(origin);
  const BundleIndex tail_start = is_output ? 0 : position_.get_feed().get_live_salvage_start();
  // A tail may start with a frame that precedes the viewer's last packet.
  const auto previous_timestamp = tail_start != 0 ? std::nullopt : find_timestamp(origin - 1);
  request_ =
      std::make_unique<Request>(Request{channel->id, incarnation, origin, previous_timestamp, tail_start});
  return attach_to_salvage(*channel,
                           tail_start != 0 ? tail_start : LiveSalvageId{output_bundle}.get_first_bundle());
}

ReadResult SalvageFollower::attach_to_salvage(const ChannelEntry& channel, BundleIndex index) {
  Feed* feed = position_.get_context().feeds.get_salvage_feed(channel, index);
  if (feed == nullptr) return make_replay_limit_error(position_.get_context().options);
  position_.attach_to_feed(*feed);
  return ReadAgain{};
}

std::optional<ReadResult> SalvageFollower::await_salvage() {
  if (request_ == nullptr || request_->answer_time) return std::nullopt;
  ViewerContext& context = position_.get_context();
  const Feed& feed = position_.get_feed();
  const ChannelEntry* channel = position_.find_channel();
  const BundleIndex start = request_->start;
  if (start == 0 && feed.get_live_salvage_start() >= first_live_salvage_bundle && channel != nullptr) {
    request_->start = feed.get_live_salvage_start();
    return attach_to_salvage(*channel, request_->start);
  }
  const std::optional<SourceTime> timestamp = find_timestamp(start);
  const FeedStatus& status = feed.get_status();
  if (!timestamp && feed.is_incomplete() && !status.is_abandoned && !status.is_cut_off && !status.is_lost)
    return AwaitFeed{};
  request_->answer_time = context.runtime.now();
  // The uncommitted end of a former leader's log can differ from the log that the viewer has read.
  if (timestamp > request_->previous_timestamp && start > request_->origin) {
    position_.set_next_bundle(start);
    if (position_.get_stream_incarnation() == request_->incarnation) {
      position_.get_writer().send_message(BundlesSkipped{request_->origin, start});
    } else {
      position_.restart_stream({request_->incarnation, start});
    }
  } else if (channel != nullptr) {
    position_.attach_to_feed(context.feeds.get_live_feed(*channel, true));
  } else if (!successors_.move_to_successor()) {
    return context.admission.make_redirect(position_.get_writer().get_protocol(),
                                           "the incarnation has left the directory");
  }
  return ReadAgain{};
}

}  // namespace tracksplit
