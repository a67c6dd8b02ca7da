#pragma once

#include "base/core/lifetime.h"
#include "channel/merge/merge_state.h"
#include "channel/replication/stored_log.h"

namespace tracksplit {

/// Builds the live salvage of one origin from a log that takes no more input. It includes uncommitted units,
/// because a replica does not know which of its last ones have been acknowledged.
class LiveSalvageReader {
 public:
  /// `on_readable` runs when a read has finished.
  LiveSalvageReader(const StoredLog& log, BundleIndex origin, std::function<void()> on_readable);

  /// Returns null while it is still reading. The result is empty if the log has no unit from the origin on.
  const std::vector<Release>* read_salvage();

 private:
  void add_entries(const EncodedEntries& entries);

  const StoredLog& log_;
  BundleIndex origin_;
  std::function<void()> on_readable_;
  OutputProgress progress_;
  UnitWindows units_;
  LogIndex next_index_{1};
  bool is_reading_ = false;
  std::optional<std::vector<Release>> salvage_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
