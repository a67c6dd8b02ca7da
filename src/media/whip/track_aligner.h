#pragma once

#include "media/whip/rtcp.h"

namespace tracksplit::whip {

/// Puts the RTP timestamps of audio and video, whose origins are unrelated, on one timeline. The sender's
/// reports give their offset; until both have come, the arrival times do.
///
/// Audio keeps its sample count, so that the jitter of the reports never causes resampling. Video follows it
/// gradually. A large error is corrected at once, by advancing the source that is behind.
class TrackAligner {
 public:
  void add_report(Source source, const SenderReport& report);
  bool has_report(Source source) const { return clocks_[source].report.has_value(); }
  /// Returns the time of the next frame of `source`, counted from the arrival of the first of any source.
  Duration align_frame(Source source, uint32_t rtp_timestamp, Instant arrival_time);

 private:
  struct Frame {
    uint32_t rtp_timestamp = 0;
    /// Not rounded, because each frame's time is computed from the previous one.
    std::chrono::duration<long double, std::micro> time{};
    Instant arrival_time;
  };
  struct Clock {
    std::optional<SenderReport> report;
    std::optional<Frame> last_frame;
  };

  /// How much later than now the reports place the last frame of `source`, given that of the other source.
  Duration measure_error(Source source) const;

  std::optional<Instant> start_time_;
  PerSource<Clock> clocks_;
};

}  // namespace tracksplit::whip
