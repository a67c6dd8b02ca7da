#pragma once

#include "protocol/peer/export_messages.h"

namespace tracksplit {

/// Bounds a recorder's wait for the mergers of a lost log, because the output after the takeover expires
/// meanwhile. The takeover's age is measured in source time, so it holds across recorders and needs no
/// synchronized clock. Real time is added while the broadcast pauses, and after its end.
class ArchiveWait {
 public:
  explicit ArchiveWait(Duration timeout) : timeout_(timeout) {}

  bool should_wait(const ArchiveUnavailable& notice, Instant now) {
    const SourceTime timestamp = notice.live_timestamp.value_or(notice.end_timestamp);
    if (timestamp > live_timestamp_) {
      live_timestamp_ = timestamp;
      progress_time_ = now;
    }
    return std::max(live_timestamp_ - notice.end_timestamp, 0us) + (now - progress_time_) < timeout_;
  }

 private:
  Duration timeout_;
  SourceTime live_timestamp_ = SourceTime::min();
  /// When `live_timestamp_` has last advanced.
  Instant progress_time_;
};

}  // namespace tracksplit
