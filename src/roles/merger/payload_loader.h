#pragma once

#include <map>

#include "channel/merge/merge_state.h"
#include "channel/replication/stored_log.h"

namespace tracksplit {

/// Reads the deferred payloads back from the log, for the subscriptions that need their bundles. See
/// PayloadDeferralRecord.
class PayloadLoader {
 public:
  /// `frames` must not be pending. `on_readable` runs when a disk read has finished.
  PayloadLoader(const StoredLog& log, const DeferredFrames& frames, std::function<void()> on_readable);

  /// Returns true once it has read them all.
  bool load_payloads();
  /// Returns `release` with its payloads, or with a loss instead of its frames.
  VideoRelease restore_release(VideoRelease release) const;

 private:
  void add_entries(const EncodedEntries& entries);

  const StoredLog& log_;
  const DeferredFrames frames_;
  std::function<void()> on_readable_;
  LogIndex next_index_;
  bool is_reading_ = false;
  /// Earlier than `frames_` says if the log is unreadable.
  SourceTime restored_end_ = SourceTime::min();
  std::map<SourceTime, Bytes> payloads_;
  Lifetime lifetime_;
};

/// A frame of `release` may lack its payload.
bool has_deferred_frame(const VideoRelease& release, const DeferredFrames& frames);

}  // namespace tracksplit
