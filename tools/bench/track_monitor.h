#pragma once

#include "bench/viewer_meter.h"

namespace tracksplit::bench {

/// Follows the four tracks of one output at its verifying viewer: fallback, recovery and late resumption.
class TrackMonitor {
 public:
  /// `meter` is that of the same viewer.
  TrackMonitor(Recorder& recorder, const ViewerMeter& meter, const ChannelModel& channel,
               size_t language_index)
      : recorder_(recorder), meter_(meter), channel_(channel), language_index_(language_index) {}

  void handle_fault(const std::shared_ptr<const FaultNotice>& notice);
  /// `added_delay` is the result of ViewerMeter::handle_bundle.
  void handle_bundle(const Bundle& bundle, std::optional<Duration> added_delay, Duration now);
  /// Counts the fallbacks of a bundle that is read from an earlier incarnation.
  void count_units(const Bundle& bundle, Duration now);
  void close(Duration now);

 private:
  struct Track {
    uint64_t unit_count = 0;
    uint64_t fallback_count = 0;
    /// When the current run of fallback units began.
    std::optional<Duration> raw_since;
  };
  struct PendingRecovery {
    std::shared_ptr<const FaultNotice> notice;
    Stage stage = Stage::video;
    Epoch held_epoch;
    bool is_interrupted = false;
  };

  /// Returns true once the track has delivered a unit that was processed after the fault.
  bool advance_recovery(PendingRecovery& recovery, const Bundle& bundle,
                        std::optional<Duration> added_delay) const;
  void record_recovery(const PendingRecovery& recovery, Duration now);

  Recorder& recorder_;
  const ViewerMeter& meter_;
  const ChannelModel& channel_;
  size_t language_index_;
  std::array<Track, stage_count> tracks_;
  std::vector<PendingRecovery> recoveries_;
  std::optional<Duration> last_bundle_time_;
};

}  // namespace tracksplit::bench
