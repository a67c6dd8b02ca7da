#include "adapters/directory/cache_updater.h"

#include "adapters/directory/holders.h"
#include "adapters/directory/view_history.h"

namespace tracksplit {
namespace {

/// Each write costs two syncs on the disk of the log.
constexpr Duration view_store_interval = 1s;
constexpr Duration block_store_interval = 100ms;
constexpr int64_t max_stored_bytes_per_second = int64_t{256} << 10;

}  // namespace

CacheUpdater::CacheUpdater(Runtime& runtime, const DirectoryView& view, const DirectoryClientOptions& options)
    : runtime_(runtime),
      view_(view),
      options_(options),
      cache_(decode_directory_cache(options.cache)),
      timer_(runtime.create_timer([this] { store_view(); })) {
  if (!cache_.stored_view.empty()) loaded_view_ = decode<DirectoryUpdate>(cache_.stored_view);
}

bool CacheUpdater::has_diverged(const DirectoryUpdate& snapshot) const {
  const ViewHistory history(snapshot);
  if (history.has_diverged_from(ViewHistory(loaded_view_)) ||
      (!cache_.stored_view.empty() && history.has_diverged_from(ViewHistory(view_))))
    return true;
  // A view that was stored in format 3 or earlier has no branches.
  if (snapshot.version.number >= loaded_view_.version.number) return false;
  if (snapshot.next_channel_id > loaded_view_.next_channel_id) return true;
  std::map<ChannelId, std::string_view> names;
  for (const ChannelEntry& channel : snapshot.channels) names[channel.id] = channel.name;
  return std::ranges::any_of(loaded_view_.channels, [&](const ChannelEntry& channel) {
    return !channel.is_expired && channel.id < snapshot.next_channel_id && names[channel.id] != channel.name;
  });
}

void CacheUpdater::forget_cluster() {
  cache_ = {};
  loaded_view_ = {};
}

void CacheUpdater::update_mergers(bool stores_view) {
  std::vector<DirectoryCache::Merger> mergers;
  for (const auto& [id, node] : view_.get_nodes()) {
    if (node.role == Role::merger) mergers.push_back({id, node.peer_address});
  }
  // Storing the cache costs two disk syncs, so it is skipped if the only change is a removed merger.
  const auto is_cached = [this](const DirectoryCache::Merger& merger) {
    return std::ranges::find(cache_.mergers, merger) != cache_.mergers.end();
  };
  const bool must_store = cache_.version.cluster_id == 0 || !std::ranges::all_of(mergers, is_cached);
  cache_.mergers = std::move(mergers);
  if (!must_store) return;
  // After a restart, the node fetches no view below this version, so it must not rise with every write.
  cache_.version = view_.get_version();
  // A restored directory must reach that version, or this node would not accept it.
  if (stores_view) encode_view();
  store_cache();
}

void CacheUpdater::schedule_view(bool has_block_change) {
  const Duration size_interval =
      Duration(1s) * static_cast<int64_t>(cache_.stored_view.size()) / max_stored_bytes_per_second;
  const Duration interval =
      std::max(has_block_change ? block_store_interval : view_store_interval, size_interval);
  const Instant time = std::max(runtime_.now(), last_store_time_ + interval);
  if (time >= next_store_time_) return;
  next_store_time_ = time;
  timer_->start_at(time);
}

void CacheUpdater::store_view() {
  next_store_time_ = Instant::max();
  if (!view_.is_initialized()) return;
  last_store_time_ = runtime_.now();
  encode_view();
  store_cache();
}

void CacheUpdater::encode_view() {
  // A view that was fetched from a merger can be older than the stored one.
  if (view_.get_version().number < loaded_view_.version.number) return;
  DirectoryUpdate snapshot = view_.make_snapshot();
  for (ChannelEntry& channel : snapshot.channels) {
    if (!channel.is_expired &&
        std::ranges::count(list_remaining_holders(channel, view_.get_nodes()), options_.self_id) == 0)
      channel.config.reset();
  }
  cache_.stored_view = encode_to_bytes(snapshot);
}

void CacheUpdater::store_cache() const {
  if (options_.store_cache) options_.store_cache(encode_directory_cache(cache_));
}

}  // namespace tracksplit
