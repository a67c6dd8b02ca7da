#pragma once

#include "channel/replication/takeover.h"
#include "roles/merger/log_replay.h"

namespace tracksplit {

/// Reads the head of the log that a recovery leader has adopted, before its generation starts. That proves
/// the entries readable, and finds the bundles that the log shares with its earlier generation.
class AdoptionReplay {
 public:
  /// `on_readable` runs when a disk read has finished.
  AdoptionReplay(StoredLog& log, const Takeover::Adoption& adoption,
                 const std::function<void()>& on_readable);

  LogReplay::Status replay_available();
  /// After a failure, the entry that cannot be read.
  LogIndex get_next_index() const { return head_replay_->get_state().get_next_index(); }
  /// See OutputCut::shared_bundle_ends. Empty for a lossless takeover, and if that part of the log is gone.
  const std::vector<BundleIndex>& get_shared_bundle_ends() const { return shared_bundle_ends_; }

 private:
  const StoredLog& log_;
  const LogIndex shared_index_;
  /// Null if the head is in memory.
  std::unique_ptr<LogReplay> head_replay_;
  std::unique_ptr<LogReplay> shared_replay_;
  std::vector<BundleIndex> shared_bundle_ends_;
};

}  // namespace tracksplit
