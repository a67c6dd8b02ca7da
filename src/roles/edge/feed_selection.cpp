#include "roles/edge/feed_selection.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// In bundles ahead of the live feed. The maximum exceeds the longest group of pictures.
constexpr BundleIndex min_lookahead_distance = 8;
constexpr BundleIndex max_lookahead_distance = 2048;

bool has_cached_references(const Feed& feed, BundleIndex index) {
  return index < feed.get_cache()->get_video_end() && feed.get_cache()->has_references(index);
}

// A new live feed starts at the last join point, which the leader may have to read from disk. The bundles at
// the cursor of a viewer that has just left another edge are still in the leader's memory.
Feed* find_lookahead_feed(ViewerContext& context, const Feed& current, ChannelId channel_id,
                          BundleIndex next_bundle) {
  const BundleIndex live_end = current.get_cache()->get_video_end();
  if (next_bundle < live_end + min_lookahead_distance || next_bundle > live_end + max_lookahead_distance ||
      !current.is_incomplete())
    return nullptr;
  const ChannelEntry* channel = context.directory.find_channel(channel_id);
  return channel != nullptr ? context.feeds.get_lookahead_feed(*channel, next_bundle) : nullptr;
}

}  // namespace

bool can_read_live(const Feed& live_feed, BundleIndex next_bundle, bool needs_references) {
  const BundleCache* cache = live_feed.get_cache();
  return cache != nullptr && next_bundle >= cache->get_first_index() &&
         (!needs_references || next_bundle >= cache->get_video_end() || cache->has_references(next_bundle));
}

std::variant<Feed*, Error> select_feed(ViewerContext& context, const Feed& current, ChannelId channel_id,
                                       BundleIndex next_bundle, bool needs_references,
                                       ViewerProtocol protocol) {
  const bool is_live = !current.get_range();
  if (is_live && can_read_live(current, next_bundle, needs_references))
    return needs_references ? nullptr : find_lookahead_feed(context, current, channel_id, next_bundle);
  const bool is_in_range =
      !is_live && current.get_range()->contains(next_bundle) &&
      (!needs_references || current.includes_references() || has_cached_references(current, next_bundle));
  // Its bundles may be the only copy of their units.
  if (is_in_range && current.is_replaced()) return nullptr;
  const ChannelEntry* channel = context.directory.find_channel(channel_id);
  if (channel == nullptr) {
    if (is_in_range) return nullptr;
    return context.admission.make_redirect(protocol, "the incarnation has left the directory");
  }
  Feed& live_feed = context.feeds.get_live_feed(*channel, true);
  if (can_read_live(live_feed, next_bundle, needs_references))
    return is_in_range && next_bundle > live_feed.get_cache()->get_video_end() ? nullptr : &live_feed;
  if (is_in_range) return nullptr;
  if (Feed* replay_feed = context.feeds.get_replay_feed(*channel, next_bundle, needs_references))
    return replay_feed;
  return make_replay_limit_error(context);
}

Error make_replay_limit_error(const ViewerContext& context) {
  return Error{
      .code = ErrorCode::capacity_exhausted,
      .message = fmt::format("this edge has reached max_replay_count={}", context.options.max_replay_count),
      .retry_after = viewer_heartbeat_interval};
}

}  // namespace tracksplit
