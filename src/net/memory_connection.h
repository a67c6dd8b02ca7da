#pragma once

#include "net/runtime.h"

namespace tracksplit {

/// Returns the two ends of a connection within one runtime. It has no transport buffer, so output stays
/// queued while the peer's reading is paused.
std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> create_connection_pair(Runtime& runtime);

}  // namespace tracksplit
