#pragma once

#include "app/cli/background_file_writer.h"

namespace tracksplit {

/// Keeps a node's encoded DirectoryCache in its data directory, twice, because a node that forgot its cluster
/// id could join another cluster. On a merger, it also keeps the file of the CopyStore.
class DirectoryCacheFiles {
 public:
  /// With `must_sync_first_cache`, the first cache of a new data directory is durable when store_cache
  /// returns.
  DirectoryCacheFiles(const DataDirectory& directory, bool must_sync_first_cache);

  /// Returns an intact cache, or none for a new data directory. Throws std::runtime_error if only damaged
  /// ones exist.
  Bytes load_cache();
  void store_cache(const Bytes& cache);
  Bytes load_copies() const;
  void store_copies(const Bytes& content, bool is_replacement);

 private:
  void update_backup(const Bytes& cache);

  const DataDirectory& directory_;
  bool must_sync_cache_;
  std::string backup_;
  BackgroundFileWriter cache_writer_;
  BackgroundFileWriter backup_writer_;
  std::optional<BackgroundFileWriter> copies_writer_;
};

}  // namespace tracksplit
