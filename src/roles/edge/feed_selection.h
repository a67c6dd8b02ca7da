#pragma once

#include <variant>

#include "roles/edge/viewer_context.h"

namespace tracksplit {

/// `next_bundle` is neither evicted from `live_feed` nor a salvage bundle.
bool can_read_live(const Feed& live_feed, BundleIndex next_bundle);

/// Chooses among the live, replay and lookahead feeds of `incarnation`. Returns the feed that the viewer must
/// move to, null if it stays on `current`, or the error that closes it. `current` must have a cache.
std::variant<Feed*, Error> select_feed(ViewerContext& context, const Feed& current, ChannelId incarnation,
                                       BundleIndex next_bundle, ViewerProtocol protocol);

Error make_replay_limit_error(const EdgeOptions& options);

}  // namespace tracksplit
