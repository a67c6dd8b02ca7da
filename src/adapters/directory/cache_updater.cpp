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

void CacheUpdater::handle_update(bool has_node_change) {
  const ViewVersion version = view_.get_version();
  const bool has_new_merger = has_node_change && update_mergers();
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

bool CacheUpdater::update_mergers() {
  std::vector<DirectoryCache::Merger> mergers;
  for (const auto& [id, node] : view_.get_nodes()) {
    if (node.role == Role::merger) mergers.push_back({id, node.peer_address});
  }
  const auto is_cached = [this](const DirectoryCache::Merger& merger) {
    const auto found = std::ranges::lower_bound(cache_.mergers, merger.id, {}, &DirectoryCache::Merger::id);
    return found != cache_.mergers.end() && *found == merger;
  };
  const bool has_new_merger = !std::ranges::all_of(mergers, is_cached);
  cache_.mergers = std::move(mergers);
  return has_new_merger;
}

void CacheUpdater::store_cache() {
  last_store_time_ = runtime_.now();
  if (options_.store_cache) options_.store_cache(encode_directory_cache(cache_));
}

}  // namespace tracksplit
