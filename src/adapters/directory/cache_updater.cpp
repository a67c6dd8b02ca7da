#include "adapters/directory/cache_updater.h"

namespace tracksplit {
namespace {

/// Each write costs two disk syncs.
constexpr Duration min_store_interval = 1s;

}  // namespace

CacheUpdater::CacheUpdater(Runtime& runtime, const DirectoryView& view, const DirectoryClientOptions& options)
    : runtime_(runtime),
      view_(view),
      options_(options),
      cache_(decode_directory_cache(options.cache)),
      timer_(runtime.create_timer([this] { store_cache(); })) {}

void CacheUpdater::handle_update(const std::vector<NodeId>& changed_nodes) {
  const ViewVersion version = view_.get_version();
  const bool has_new_merger = update_mergers(changed_nodes);
  if (has_new_merger || version.cluster_id != cache_.version.cluster_id) {
    // After a restart, the node fetches no view below this version, so it must not rise with every write.
    cache_.version = version;
    store_cache();
  } else if (version.intent_commit != cache_.version.intent_commit) {
    // After a restart, it keeps the node from serving a store that lacks the operator's latest records.
    cache_.version.intent_commit = version.intent_commit;
    if (!timer_->is_running())
      timer_->start_at(std::max(runtime_.now(), last_store_time_ + min_store_interval));
  }
}

bool CacheUpdater::update_mergers(const std::vector<NodeId>& changed_nodes) {
  std::vector<DirectoryCache::Merger>& mergers = cache_.mergers;
  if (!std::exchange(has_view_, true))
    std::erase_if(mergers, [this](const auto& merger) { return view_.find_node(merger.id) == nullptr; });
  bool has_new_merger = false;
  for (const NodeId id : changed_nodes) {
    const NodeEntry* node = view_.find_node(id);
    auto cached = std::ranges::lower_bound(mergers, id, {}, &DirectoryCache::Merger::id);
    const bool is_cached = cached != mergers.end() && cached->id == id;
    if (node == nullptr || node->role != Role::merger) {
      if (is_cached) mergers.erase(cached);
    } else if (!is_cached || cached->peer_address != node->peer_address) {
      if (!is_cached) cached = mergers.insert(cached, {id});
      cached->peer_address = node->peer_address;
      has_new_merger = true;
    }
  }
  return has_new_merger;
}

void CacheUpdater::store_cache() {
  last_store_time_ = runtime_.now();
  if (options_.store_cache) options_.store_cache(encode_directory_cache(cache_));
}

}  // namespace tracksplit
