#include "roles/edge/archive_follower.h"

#include "roles/edge/feed_selection.h"

namespace tracksplit {
namespace {

bool needs_references(const ViewerPosition& position) {
  const Splice* splice = position.get_encoder().get_splice();
  return splice != nullptr && splice->needs_references();
}

ReadResult attach_to_archive(ViewerPosition& position, const ChannelEntry& channel, const Archive& archive) {
  ViewerContext& context = position.get_context();
  Feed* feed = context.feeds.get_replay_feed(channel, *position.get_next_bundle(), needs_references(position),
                                             archive);
  if (feed == nullptr) return make_replay_limit_error(context);
  position.attach_to_feed(*feed);
  return ReadAgain{};
}

ReadResult leave_archive(ViewerPosition& position, const ChannelEntry& channel) {
  position.mark_archive_read();
  position.record_timestamps();
  const TrackTimestamps timestamps = position.get_last_timestamps();
  const auto archive = find_later_archive(channel, position.get_generation(), timestamps);
  // Without timestamps, only the live log can splice a cursor.
  if (!archive || (timestamps == TrackTimestamps{} && position.get_sent_cursor().next_bundle != 0))
    return position.attach_to_live_feed();
  position.start_generation(archive->generation, {}, timestamps);
  position.end_search(0);
  return attach_to_archive(position, channel, *archive);
}

}  // namespace

std::optional<ReadResult> enter_archive(ViewerPosition& position) {
  const ChannelEntry* channel = position.get_context().directory.find_channel(position.get_channel());
  if (channel == nullptr || position.has_read_archive() || position.get_feed().get_archive() ||
      position.get_state() > ViewerPosition::State::streaming || !position.get_next_bundle())
    return std::nullopt;
  position.record_timestamps();
  const auto archive = find_archive(*channel, position.get_generation(), position.get_last_timestamps());
  return archive ? std::optional(attach_to_archive(position, *channel, *archive)) : std::nullopt;
}

std::optional<ReadResult> follow_archive(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  const std::optional<Archive>& current = feed.get_archive();
  if (!current) return std::nullopt;
  const ChannelEntry* channel = position.get_context().directory.find_channel(position.get_channel());
  if (channel == nullptr) return position.attach_to_live_feed();
  // The holder's log may contain an earlier cut, at which the viewer has been spliced.
  const bool lacks_references = needs_references(position) && !feed.includes_references();
  if (!feed.get_error() && !lacks_references && !position.is_beyond_range() &&
      position.get_next_bundle() >= feed.get_range()->first)
    return feed.is_replaced() && position.has_all_bundles() ? std::optional(leave_archive(position, *channel))
                                                            : std::nullopt;
  position.record_timestamps();
  // The holder's log may have been of a later generation, to which the viewer has been spliced.
  const auto archive =
      position.get_generation() == current->generation
          ? current
          : find_archive(*channel, position.get_generation(), position.get_last_timestamps());
  return archive && !feed.get_error() ? attach_to_archive(position, *channel, *archive)
                                      : leave_archive(position, *channel);
}

}  // namespace tracksplit
