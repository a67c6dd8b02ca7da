#pragma once

#include "adapters/directory/view_history.h"

namespace tracksplit {

class ClusterState;

/// The two have different channels under one id, so a merge would delete the log of either.
bool has_reused_id(const DirectoryView& view, const DirectoryUpdate& snapshot);

/// Adds to `state`, whose history is `history`, what only the diverged `snapshot` has: its later channels and
/// placements, its stops and its revocations. It removes nothing, because `state` has changes of its own.
void merge_diverged_view(ClusterState& state, const ViewHistory& history, const DirectoryUpdate& snapshot);

/// Adds to `state`, which has been restored from a view with `history`, the channels that its `previous`
/// directory had started meanwhile.
void keep_unknown_channels(ClusterState& state, const ViewHistory& history, const DirectoryUpdate& previous,
                           const ViewHistory& previous_history);

}  // namespace tracksplit
