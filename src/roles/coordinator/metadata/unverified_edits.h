#pragma once

// A restore must tell the block edits of an outdated store from those that its backup already had, which the
// nodes have seen and an operator may have undone since. Version numbers cannot, because both histories use
// the same ones. So each edit without a majority of mergers is recorded under the random id of its election,
// and that id stays in the directory.

#include <set>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

class ClusterState;

/// Stands for a `channel end` or a `channel priority`, which edit the name's latest entry instead of a block.
inline AccessBlock make_entry_edit(const std::string& channel_name) {
  return {BlockKind::unverified_edit, channel_name};
}

void record_unverified_edit(ClusterState& state, uint64_t epoch, const AccessBlock& block);
/// Call it once most mergers have accepted the store.
void remove_unverified_edits(ClusterState& state);
/// Returns the blocks whose edits `stored_blocks` record, and `restored_blocks` do not include.
std::set<AccessBlock> list_missing_edits(const std::set<AccessBlock>& stored_blocks,
                                         const std::set<AccessBlock>& restored_blocks);
/// Returns the entries of `state` whose edits `restored` does not include.
std::vector<ChannelEntry> list_edited_entries(const ClusterState& state,
                                              const std::vector<AccessBlock>& restored);

}  // namespace tracksplit
