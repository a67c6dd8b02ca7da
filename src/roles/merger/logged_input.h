#pragma once

#include "channel/merge/input_state.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// Returns the state at the end of `log`, unless the entries since its last checkpoint are only on disk.
std::optional<InputState> replay_cached_input(const ReplicaLog& log);

}  // namespace tracksplit
