#pragma once

#include <queue>

#include "media/gateway/audio_clock.h"
#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Gives the frames of a StreamNormalizer the timestamps that Unit requires.
class UnitBuilder {
 public:
  using UnitHandler = std::function<void(Unit)>;

  explicit UnitBuilder(UnitHandler on_unit) : on_unit_(std::move(on_unit)) {}

  /// The duration of later video units.
  void set_frame_interval(Duration interval) { frame_interval_ = interval; }
  void add_frame(MediaFrame frame);
  /// Emits the frames that wait for later ones.
  void flush();

 private:
  struct WaitingFrame {
    MediaFrame frame;
    /// The composition offset of its group's keyframe: by how much the decode times lead.
    Duration keyframe_offset{};
  };

  /// Emits the units up to `end_time`. A B-frame that is decoded after a pause may precede the later ones.
  void flush_video(Duration end_time);
  void add_video_frame(MediaFrame frame);
  /// No frame after the one decoded at `decode_time` is presented before the first of `presentation_times_`.
  bool is_first_rank_final(Duration decode_time) const;
  void rank_video_frame();
  void emit_video_units();
  void emit_audio_frame(std::optional<Duration> time);

  UnitHandler on_unit_;
  Duration frame_interval_ = 40ms;

  /// In decode order.
  std::deque<WaitingFrame> waiting_frames_;
  /// As many as `waiting_frames_`: the presentation times that no unit has carried yet.
  std::priority_queue<Duration, std::vector<Duration>, std::greater<>> presentation_times_;
  /// They wait for the frames that hold the pictures of their timestamps.
  std::vector<Unit> ranked_units_;
  Duration keyframe_offset_{};
  Duration min_composition_offset_{};
  std::optional<Duration> last_video_timestamp_;
  /// The time of the first audio packet since the last video frame.
  std::optional<Duration> video_pause_start_;
  bool has_keyframe_ = false;

  std::deque<Bytes> waiting_packets_;
  /// The time of the first video frame since the last audio packet.
  std::optional<Duration> audio_pause_start_;
  AudioClock audio_clock_{[this](std::optional<Duration> time) { emit_audio_frame(time); }};
};

}  // namespace tracksplit
