#pragma once

#include "roles/edge/switch_advisor.h"
#include "roles/edge/viewer_position.h"

namespace tracksplit {

/// Sends a viewer all that it can get now, from as many feeds as that takes. Never returns
/// ReadAgain. `can_switch` means that the viewer understands SwitchServer.
ReadResult read_feeds(ViewerPosition& position, SwitchAdvisor& advisor, bool can_switch);

}  // namespace tracksplit
