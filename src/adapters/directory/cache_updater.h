#pragma once

#include "adapters/directory/directory_cache.h"
#include "adapters/directory/directory_client.h"
#include "adapters/directory/directory_view.h"

namespace tracksplit {

/// Keeps a node's DirectoryCache in step with its view.
class CacheUpdater {
 public:
  /// `view` and `options` must outlive this object. Throws like decode_directory_cache.
  CacheUpdater(Runtime& runtime, const DirectoryView& view, const DirectoryClientOptions& options);

  ViewVersion get_version() const { return cache_.version; }
  const std::vector<DirectoryCache::Merger>& get_mergers() const { return cache_.mergers; }
  /// The snapshot that an earlier process has stored; of version zero if there is none.
  const DirectoryUpdate& get_loaded_view() const { return loaded_view_; }
  /// True if `snapshot` has neither preceded nor followed this merger's view. It then comes from coordinators
  /// that run on an outdated store, and would pass the later channels off as removed.
  bool has_diverged(const DirectoryUpdate& snapshot) const;
  /// Call it once a coordinator has accepted this node.
  void discard_loaded_view() { loaded_view_ = {}; }
  void forget_cluster();

  /// `stores_view` says that this node calls schedule_view.
  void update_mergers(bool stores_view);
  /// Stores the view at once, or as soon as the limits on the rate of writes allow.
  void schedule_view(bool has_block_change);

 private:
  void store_view();
  void encode_view();
  void store_cache() const;

  Runtime& runtime_;
  const DirectoryView& view_;
  const DirectoryClientOptions& options_;
  DirectoryCache cache_;
  DirectoryUpdate loaded_view_;
  Instant last_store_time_ = Instant::min();
  Instant next_store_time_ = Instant::max();
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
