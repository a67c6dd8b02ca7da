#include "adapters/directory/view_history.h"

#include <fmt/format.h>

#include <ranges>
#include <sstream>

namespace tracksplit {
namespace {

constexpr int random_bit_count = 32;

}  // namespace

template <class Blocks>
ViewHistory::ViewHistory(ViewVersion version, ChannelId next_channel_id, const Blocks& blocks) {
  uint64_t latest_id = 0;
  for (const AccessBlock& block : blocks) {
    if (block.kind != BlockKind::branch_end) continue;
    uint64_t successor_id = 0;
    uint64_t branch_id = 0;
    uint64_t number = 0;
    uint64_t next_id = 0;
    if (!(std::istringstream(block.name) >> successor_id >> branch_id >> number >> next_id)) continue;
    latest_id = std::max(latest_id, successor_id);
    BranchEnd& end = ends_[branch_id];
    if (number >= end.version_number) end = {number, ChannelId{next_id}};
  }
  generation_ = latest_id >> random_bit_count;
  branch_id_ = latest_id != 0 ? latest_id : version.cluster_id;
  ends_[branch_id_] = {version.number, next_channel_id};
}

ViewHistory::ViewHistory(const DirectoryView& view)
    : ViewHistory(view.get_version(), view.get_next_channel_id(),
                  std::ranges::subrange(view.get_blocks().lower_bound({BlockKind::branch_end}),
                                        view.get_blocks().end())) {}

ViewHistory::ViewHistory(const DirectoryUpdate& snapshot)
    : ViewHistory(snapshot.version, snapshot.next_channel_id, snapshot.blocks) {}

bool ViewHistory::includes_version(uint64_t branch_id, uint64_t version_number) const {
  const auto end = ends_.find(branch_id);
  return branch_id == 0 || (end != ends_.end() && version_number <= end->second.version_number);
}

ChannelId ViewHistory::get_first_unknown_id(const ViewHistory& other) const {
  ChannelId id = ChannelId::none;
  for (const auto& [branch_id, end] : ends_) {
    if (other.ends_.contains(branch_id)) id = std::max(id, end.next_channel_id);
  }
  return id;
}

uint64_t ViewHistory::get_fork_version(const ViewHistory& other) const {
  uint64_t number = 0;
  for (const auto& [branch_id, end] : ends_) {
    if (other.ends_.contains(branch_id)) number = std::max(number, end.version_number);
  }
  return number;
}

std::vector<AccessBlock> ViewHistory::make_branch_blocks(const std::vector<ViewHistory>& parents,
                                                         uint64_t random) {
  uint64_t generation = 0;
  for (const ViewHistory& parent : parents) generation = std::max(generation, parent.generation_);
  const uint64_t successor_id = (generation + 1) << random_bit_count | static_cast<uint32_t>(random);
  std::vector<AccessBlock> blocks;
  for (const ViewHistory& parent : parents) {
    for (const auto& [branch_id, end] : parent.ends_) {
      // The directory already has the blocks of the first parent.
      if (branch_id != parent.branch_id_ && parents.front().includes_version(branch_id, end.version_number))
        continue;
      blocks.push_back(
          {BlockKind::branch_end, fmt::format("{} {} {} {}", successor_id, branch_id, end.version_number,
                                              to_integer(end.next_channel_id))});
    }
  }
  return blocks;
}

}  // namespace tracksplit
