#include "roles/edge/archive_follower.h"

#include "protocol/peer/export_messages.h"
#include "roles/edge/feed_selection.h"

namespace tracksplit {
namespace {

bool needs_references(const ViewerPosition& position) {
  const Splice* splice = position.get_encoder().get_splice();
  return splice != nullptr && splice->needs_references();
}

/// Returns null unless the viewer is an export, and the live feed has a cache.
const Feed* find_export_live_feed(const ViewerPosition& position) {
  const Feed* feed =
      position.is_export() ? position.get_context().feeds.find_live_feed(position.get_channel()) : nullptr;
  return feed != nullptr && feed->get_cache() != nullptr ? feed : nullptr;
}

ArchiveDemand describe_demand(ViewerPosition& position) {
  position.record_timestamps();
  ArchiveDemand demand{position.get_last_timestamps()};
  if (const Feed* feed = find_export_live_feed(position)) {
    demand.cuts = feed->get_generations().get_cuts();
    for (const Duration delay : feed->get_cache()->get_output_delays())
      demand.output_delay = std::max(demand.output_delay, delay);
  }
  return demand;
}

void announce_unavailable_archive(const ViewerPosition& position, SourceTime end_timestamp) {
  ArchiveUnavailable notice{end_timestamp};
  if (const Feed* feed = find_export_live_feed(position)) {
    const BundleCache& cache = *feed->get_cache();
    for (BundleIndex end = cache.get_video_end(); end > cache.get_first_index() && !notice.live_timestamp;)
      notice.live_timestamp = cache.get_entry(--end).frame_timestamp;
  }
  position.get_writer().send_message(notice);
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
  const ArchiveDemand demand = describe_demand(position);
  if (position.is_export() && position.get_feed().has_unanswered_holder()) {
    if (const auto rest = find_archive(channel, position.get_generation(), demand))
      announce_unavailable_archive(position, rest->range.end_timestamp);
  }
  const TrackTimestamps& timestamps = demand.received;
  const auto archive = find_later_archive(channel, position.get_generation(), demand);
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
  const ArchiveDemand demand = describe_demand(position);
  if (const auto archive = find_archive(*channel, position.get_generation(), demand))
    return attach_to_archive(position, *channel, *archive);
  // The leader can name a takeover before the directory names its former holders.
  const ChannelId latest = position.get_feed().get_generations().get_latest();
  if (const auto end = demand.find_replay_end(latest);
      end && std::ranges::count(channel->generations, latest, &GenerationEntry::id) == 0)
    announce_unavailable_archive(position, *end);
  return std::nullopt;
}

std::optional<ReadResult> follow_archive(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  const std::optional<Archive>& current = feed.get_archive();
  if (!current) return std::nullopt;
  const ChannelEntry* channel = position.get_context().directory.find_channel(position.get_channel());
  if (channel == nullptr) return position.attach_to_live_feed();
  if (feed.ends_archive() && position.is_beyond_range()) return leave_archive(position, *channel);
  // The holder's log may contain an earlier cut, at which the viewer has been spliced.
  const bool lacks_references = needs_references(position) && !feed.includes_references();
  if (!feed.get_error() && !lacks_references && !position.is_beyond_range() &&
      position.get_next_bundle() >= feed.get_range()->first)
    return feed.is_replaced() && position.has_all_bundles() ? std::optional(leave_archive(position, *channel))
                                                            : std::nullopt;
  // The holder's log may have been of a later generation, to which the viewer has been spliced.
  const auto archive = position.get_generation() == current->generation
                           ? current
                           : find_archive(*channel, position.get_generation(), describe_demand(position));
  return archive && !feed.get_error() ? attach_to_archive(position, *channel, *archive)
                                      : leave_archive(position, *channel);
}

}  // namespace tracksplit
