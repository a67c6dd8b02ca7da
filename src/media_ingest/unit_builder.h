#pragma once

#include <deque>
#include <queue>

#include "aac/adts.h"
#include "media_ingest/timeline.h"

namespace tracksplit {

/// Gives an encoder's frames the timestamps that Unit requires.
class UnitBuilder {
 public:
  using UnitHandler = std::function<void(Unit)>;

  UnitBuilder(Duration frame_interval, UnitHandler on_unit)
      : frame_interval_(frame_interval), on_unit_(std::move(on_unit)) {}

  /// Throws MediaError if the frame is too large, or if keyframes are too far apart.
  void add_frame(MediaFrame frame);
  /// Emits the video frames that wait for later ones.
  void flush();

 private:
  void add_video_frame(MediaFrame frame);
  void emit_video_frame();
  void add_audio_frame(MediaFrame frame);

  Duration frame_interval_;
  UnitHandler on_unit_;
  Timeline timeline_;
  PerSource<std::optional<Duration>> last_timestamps_;

  /// In decode order.
  std::deque<MediaFrame> waiting_frames_;
  /// As many as `waiting_frames_`: the presentation times that no unit has carried yet.
  std::priority_queue<Duration, std::vector<Duration>, std::greater<>> presentation_times_;
  bool has_keyframe_ = false;
  /// Of the last keyframe, or of the first frame before that.
  std::optional<Duration> group_start_time_;

  std::optional<AacFormat> audio_format_;
  Duration audio_start_time_{};
  int64_t audio_frame_count_ = 0;
};

}  // namespace tracksplit
