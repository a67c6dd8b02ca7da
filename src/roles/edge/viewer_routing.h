#pragma once

#include "roles/edge/viewer_position.h"

namespace tracksplit {

/// Whether this edge can serve a viewer, as far as its links to the channel's mergers show.
struct RouteVerdict {
  enum class Action : uint8_t {
    stay,
    /// The viewer should open a second connection to another edge.
    advise_switch,
    redirect,
  };

  Action action = Action::stay;
  /// With `redirect`.
  const char* reason = "";
};

/// `can_switch` means that the viewer understands SwitchServer.
RouteVerdict evaluate_route(const ViewerPosition& position, bool can_switch);

}  // namespace tracksplit
