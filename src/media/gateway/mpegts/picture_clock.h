#pragma once

#include <vector>

#include "media/gateway/mpegts/elementary_stream_buffer.h"

namespace tracksplit {

/// Gives times to the pictures that have none: a transport stream needs a PTS only every 700 ms.
class PictureClock {
 public:
  explicit PictureClock(MediaFrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  /// Drops a frame whose times cannot be derived, and marks the next one with `follows_loss`.
  void add_frame(MediaFrame frame, std::optional<PesTimes> times);
  /// Returns whether frames were dropped since the previous call, other than directly after a loss.
  bool take_missing_times() { return std::exchange(has_missing_times_, false); }

 private:
  void emit_frame(MediaFrame frame, PesTimes times);

  MediaFrameHandler on_frame_;
  /// Of the last frame that had times, unless frames were lost since.
  std::optional<Duration> last_time_;
  /// The frames since that one.
  int64_t untimed_count_ = 0;
  /// Those of them that wait for the second PTS of the stream, which gives `frame_interval_`.
  std::vector<MediaFrame> waiting_frames_;
  size_t waiting_size_ = 0;
  std::optional<Duration> frame_interval_;
  /// The order of presentation is then only in the slice headers.
  bool has_reordering_ = false;
  bool has_dropped_frame_ = false;
  bool has_missing_times_ = false;
};

}  // namespace tracksplit
