#include "roles/coordinator/metadata/unverified_edits.h"

#include <fmt/format.h>

#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

/// The name of a record is the epoch in hexadecimal, one digit for the block's kind, and the block's name.
constexpr size_t epoch_size = 16;

std::vector<AccessBlock> list_records(const std::set<AccessBlock>& blocks) {
  return {blocks.lower_bound({BlockKind::unverified_edit, ""}),
          blocks.lower_bound({BlockKind::edit_epoch, ""})};
}

}  // namespace

void record_unverified_edit(ClusterState& state, uint64_t epoch, const AccessBlock& block) {
  const std::string epoch_name = fmt::format("{:0{}x}", epoch, epoch_size);
  state.set_blocked({BlockKind::edit_epoch, epoch_name}, true);
  state.set_blocked(
      {BlockKind::unverified_edit, fmt::format("{}{}{}", epoch_name, to_integer(block.kind), block.name)},
      true);
}

void remove_unverified_edits(ClusterState& state) {
  for (const AccessBlock& record : list_records(state.get_view().get_blocks()))
    state.set_blocked(record, false);
}

std::set<AccessBlock> list_missing_edits(const std::set<AccessBlock>& stored_blocks,
                                         const std::set<AccessBlock>& restored_blocks) {
  std::set<AccessBlock> blocks;
  for (const AccessBlock& record : list_records(stored_blocks)) {
    const std::string& name = record.name;
    if (name.size() > epoch_size &&
        !restored_blocks.contains({BlockKind::edit_epoch, name.substr(0, epoch_size)}))
      blocks.insert({static_cast<BlockKind>(name[epoch_size] - '0'), name.substr(epoch_size + 1)});
  }
  return blocks;
}

std::vector<ChannelEntry> list_edited_entries(const ClusterState& state,
                                              const std::vector<AccessBlock>& restored) {
  std::vector<ChannelEntry> entries;
  for (const AccessBlock& edit :
       list_missing_edits(state.get_view().get_blocks(), {restored.begin(), restored.end()})) {
    const ChannelEntry* entry = state.get_view().find_channel_by_name(edit.name);
    if (entry != nullptr && edit == make_entry_edit(edit.name)) entries.push_back(*entry);
  }
  return entries;
}

}  // namespace tracksplit
