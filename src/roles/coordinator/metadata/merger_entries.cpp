#include "roles/coordinator/metadata/merger_entries.h"

#include "adapters/directory/holders.h"

namespace tracksplit {

void MergerEntries::add_entry(const ChannelEntry& entry) {
  ids_by_bucket_[get_route_bucket(entry.name)].insert(entry.id);
  for (const NodeId merger : list_holders(entry)) ids_by_holder_[merger].insert(entry.id);
}

void MergerEntries::remove_entry(const ChannelEntry& entry) {
  ids_by_bucket_[get_route_bucket(entry.name)].erase(entry.id);
  for (const NodeId merger : list_holders(entry)) {
    std::set<ChannelId>& ids = ids_by_holder_[merger];
    ids.erase(entry.id);
    if (ids.empty()) ids_by_holder_.erase(merger);
  }
}

std::map<ChannelId, std::set<NodeId>> MergerEntries::update_routes() {
  RouteTable routes(view_.get_nodes());
  if (routes.has_same_mergers(routes_)) return {};
  std::map<ChannelId, std::set<NodeId>> moved;
  buckets_by_holder_.clear();
  for (size_t bucket = 0; bucket < route_bucket_count; ++bucket) {
    for (const NodeId merger : routes.get_holders(bucket)) buckets_by_holder_[merger].push_back(bucket);
    if (std::ranges::is_permutation(routes.get_holders(bucket), routes_.get_holders(bucket))) continue;
    for (const ChannelId id : ids_by_bucket_[bucket]) moved[id] = list_mergers(*view_.find_channel(id));
  }
  routes_ = std::move(routes);
  return moved;
}

std::set<NodeId> MergerEntries::list_mergers(const ChannelEntry& entry) const {
  const std::vector<NodeId>& route_holders = routes_.get_holders(get_route_bucket(entry.name));
  std::set<NodeId> mergers(route_holders.begin(), route_holders.end());
  for (const NodeId merger : list_holders(entry)) mergers.insert(merger);
  return mergers;
}

std::set<ChannelId> MergerEntries::list_ids(NodeId merger) const {
  const auto held = ids_by_holder_.find(merger);
  std::set<ChannelId> ids = held != ids_by_holder_.end() ? held->second : std::set<ChannelId>();
  if (const auto buckets = buckets_by_holder_.find(merger); buckets != buckets_by_holder_.end()) {
    for (const size_t bucket : buckets->second)
      ids.insert(ids_by_bucket_[bucket].begin(), ids_by_bucket_[bucket].end());
  }
  return ids;
}

}  // namespace tracksplit
