#pragma once

#include <variant>

#include "roles/edge/viewer_context.h"

namespace tracksplit {

struct WatchTarget {
  ChannelId channel = ChannelId::none;
  /// Empty if the viewer starts at a join point.
  std::optional<BundleIndex> first_bundle;
};

/// Finds the channel that `request` watches, or its refusal. Returns nothing if the caller must retry.
/// `wait_time` is the observed time since the request arrived.
std::optional<std::variant<WatchTarget, Error>> resolve_watch_request(ViewerContext& context,
                                                                      const WatchRequest& request,
                                                                      ViewerProtocol protocol,
                                                                      bool is_internal, Duration wait_time);

}  // namespace tracksplit
