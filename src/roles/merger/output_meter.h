#pragma once

#include "adapters/status/duration_histogram.h"
#include "channel/merge/output_merger.h"
#include "media/h264/blank_picture.h"
#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// Of all channels that one merger leads.
struct OutputHistograms {
  DurationHistogram delay;
  /// The delay above the lowest that its channel has had lately, which stands for the processing time.
  DurationHistogram added_delay;
  DurationHistogram gap;
};

/// Measures what enters and leaves a channel at its leader. It performs no I/O.
class OutputMeter {
 public:
  OutputMeter(const ChannelRequest& request, OutputHistograms& histograms)
      : request_(request), histograms_(histograms) {}

  void observe_unit(const Unit& unit, Instant now);
  void observe_frame(const VideoRelease& release);
  /// With the entry at `index`, the slowest output has reached `output_time`.
  void observe_release(LogIndex index, SourceTime output_time) {
    uncommitted_.push_back({index, output_time});
  }
  /// Viewers get only committed releases, so only those count as output.
  void observe_commit(LogIndex commit_index, Instant now);

  /// Returns the fields that follow from the observations. Call it once for each report.
  OutputActivity measure_activity(Instant now);

 private:
  struct Arrival {
    SourceTime timestamp;
    Instant time;
  };
  struct SizeSample {
    Instant time;
    PerSource<uint64_t> byte_counts;
  };

  void observe_picture(const Unit& frame);
  /// Forgets the units up to `output_time`, and returns when the one that starts that bundle was logged.
  std::optional<Instant> take_arrival_time(SourceTime output_time);
  void add_delay(Duration delay, Instant now);
  /// The output has gone on for too long since `last_time`, when it last had `source`.
  bool is_overdue(Source source, std::optional<SourceTime> last_time) const;

  const ChannelRequest& request_;
  OutputHistograms& histograms_;
  PerSource<SlidingWindow<Arrival>> arrivals_;
  SlidingWindow<std::pair<LogIndex, SourceTime>> uncommitted_;
  PerSource<uint64_t> byte_counts_;
  std::optional<Instant> last_input_time_;
  std::optional<Instant> last_output_time_;
  SourceTime first_output_time_;
  SourceTime output_time_;

  Duration delay_sum_{};
  int64_t delay_count_ = 0;
  Duration mean_delay_{};
  /// Of the current and the previous window.
  std::array<Duration, 2> min_delays_{Duration::max(), Duration::max()};
  Instant delay_window_end_;

  std::optional<SourceTime> last_audio_time_;
  std::optional<SourceTime> last_picture_time_;
  PictureFault picture_fault_ = PictureFault::none;
  std::optional<SourceTime> last_frame_time_;
  h264::BlankPictureDetector blank_detector_;
  std::optional<SourceTime> first_keyframe_time_;
  bool has_seen_picture_ = false;
  PictureSize picture_size_;
  SlidingWindow<SizeSample> size_samples_;
};

}  // namespace tracksplit
