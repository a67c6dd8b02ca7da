#include "adapters/directory/config_sources.h"

#include "adapters/directory/holders.h"

namespace tracksplit {

bool ConfigSources::record_answer(NodeId merger, const DirectoryView& view, const NodeEntry& self) {
  answered_.insert(merger);
  needed_.clear();
  const auto has_answered = [this](NodeId holder) { return answered_.contains(holder); };
  for (const auto& [id, channel] : view.get_channels()) {
    const std::vector<NodeId> holders = list_remaining_holders(channel, view.get_nodes());
    const bool needs_answers = self.role == Role::ingest
                                   ? !channel.config || std::ranges::none_of(holders, has_answered)
                                   : std::ranges::count(holders, self.id) != 0;
    if (!needs_answers || channel.state == ChannelState::starting) continue;
    for (const NodeId holder : holders) {
      if (holder != self.id && !has_answered(holder)) needed_.insert(holder);
    }
  }
  return !std::ranges::includes(asked_, needed_);
}

const NodeEntry* ConfigSources::take_next_source(const DirectoryView& view) {
  for (const NodeId merger : needed_) {
    const NodeEntry* node = view.find_node(merger);
    if (asked_.insert(merger).second && node != nullptr) return node;
  }
  return nullptr;
}

}  // namespace tracksplit
