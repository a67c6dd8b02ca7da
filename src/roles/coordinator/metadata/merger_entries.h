#pragma once

#include "adapters/directory/directory_view.h"
#include "adapters/directory/routes.h"

namespace tracksplit {

/// Which mergers get which entries: the holders of a channel's log, and those of its name's route.
class MergerEntries {
 public:
  explicit MergerEntries(const DirectoryView& view) : view_(view) {}

  void add_entry(const ChannelEntry& entry);
  void remove_entry(const ChannelEntry& entry);
  /// Follows a change of the view's nodes. Returns each entry whose route has moved, with its earlier
  /// mergers.
  std::map<ChannelId, std::set<NodeId>> update_routes();

  std::set<NodeId> list_mergers(const ChannelEntry& entry) const;
  std::set<ChannelId> list_ids(NodeId merger) const;

 private:
  const DirectoryView& view_;
  RouteTable routes_;
  std::vector<std::set<ChannelId>> ids_by_bucket_{route_bucket_count};
  std::map<NodeId, std::set<ChannelId>> ids_by_holder_;
  std::map<NodeId, std::vector<size_t>> buckets_by_holder_;
};

}  // namespace tracksplit
