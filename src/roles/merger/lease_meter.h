#pragma once

#include "channel/lease/lease_table.h"
#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// Reports the tracks of one led channel. It remembers what it has reported, so that each move counts once
/// and a fallback between two reports is not missed.
class LeaseMeter {
 public:
  /// Sets the fields of `activity` about delays and fallback. `now` is the observed time.
  void measure_tracks(const LeaseTable& leases, const MergeState& state, Instant now,
                      OutputActivity& activity, std::vector<TrackMove>& moves);

 private:
  std::vector<uint64_t> fallback_counts_;
  Instant report_time_ = Instant::min();
};

/// Returns the track's watermark and the end of its source, in source time.
std::pair<SourceTime, SourceTime> get_track_times(const MergeState& state, TrackIndex track);

}  // namespace tracksplit
