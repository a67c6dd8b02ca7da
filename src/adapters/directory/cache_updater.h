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

  /// Call it after each update of the view.
  void handle_update(const std::vector<NodeId>& changed_nodes);

 private:
  /// Returns whether a merger is new, or has a new address.
  bool update_mergers(const std::vector<NodeId>& changed_nodes);
  void store_cache();

  Runtime& runtime_;
  const DirectoryView& view_;
  const DirectoryClientOptions& options_;
  /// Its mergers are in the order of their ids.
  DirectoryCache cache_;
  bool has_view_ = false;
  Instant last_store_time_ = Instant::min();
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
