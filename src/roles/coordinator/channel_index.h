#pragma once

#include <functional>

#include "adapters/directory/directory_view.h"

namespace tracksplit {

/// In the order of their ids. Valid until a channel is removed.
using ChannelList = std::vector<std::reference_wrapper<const ChannelEntry>>;

/// Lets the periodic checks visit only the channels that may need them.
class ChannelIndex {
 public:
  explicit ChannelIndex(const DirectoryView& view) : view_(view) {}

  void add_channel(const ChannelEntry& channel);
  void remove_channel(const ChannelEntry& channel);

  const std::set<ChannelId>& get_ids(ChannelState state) const { return ids_by_state_.at(to_integer(state)); }
  /// Those that lack a replica, have a retiring one, or await a change of parameters.
  const std::set<ChannelId>& get_changing_ids() const { return changing_ids_; }
  /// Returns the channels that have a replica, or a retiring one, on a merger that passes `is_selected`. That
  /// merger may have no entry. The channels `further_ids` are added.
  ChannelList list_by_merger(const std::function<bool(NodeId)>& is_selected,
                             std::vector<ChannelId> further_ids = {}) const;

 private:
  const DirectoryView& view_;
  std::array<std::set<ChannelId>, to_integer(ChannelState::ended) + 1> ids_by_state_;
  std::set<ChannelId> changing_ids_;
  std::map<NodeId, std::set<ChannelId>> ids_by_merger_;
};

/// Visits all channels in turns, for work that is not urgent.
class ChannelRotation {
 public:
  /// Returns the next `max_count` ids, or all if there are no more than that.
  std::vector<ChannelId> take_ids(const DirectoryView& view, size_t max_count);

 private:
  ChannelId next_id_ = ChannelId::none;
};

}  // namespace tracksplit
