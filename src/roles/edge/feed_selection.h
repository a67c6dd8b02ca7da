#pragma once

#include <variant>

#include "roles/edge/viewer_context.h"

namespace tracksplit {

/// With `needs_references`, `live_feed` must also have the frames that `next_bundle` depends on.
bool can_read_live(const Feed& live_feed, BundleIndex next_bundle, bool needs_references);

/// Chooses among the live, replay and lookahead feeds of `channel_id`. Returns the feed that the viewer must
/// move to, null if it stays on `current`, or the error that closes it. `current` must have a cache.
std::variant<Feed*, Error> select_feed(ViewerContext& context, const Feed& current, ChannelId channel_id,
                                       BundleIndex next_bundle, bool needs_references,
                                       ViewerProtocol protocol);

Error make_replay_limit_error(const ViewerContext& context);

}  // namespace tracksplit
