#pragma once

#include "media/cmaf/samples.h"
#include "media/h264/black_frame.h"
#include "media/hls/packager.h"

namespace tracksplit {

/// Black keyframes of the size of the last picture, because players size their window or their transcode by
/// each frame. After max_picture_hold without a picture they are 320x180: an edge that starts later cannot
/// know the size, and must produce the same bytes.
class BlackFrameSource {
 public:
  /// No earlier picture exists.
  void start_channel() { is_size_known_ = true; }
  void follow_keyframe(const Bytes& keyframe) {
    keyframe_ = keyframe;
    frames_ = {};
    is_size_known_ = true;
    end_pause();
  }
  /// Bundles of `duration` have no picture.
  void extend_pause(Duration duration) {
    pause_duration_ += duration;
    if (pause_duration_ <= max_picture_hold) return;
    is_size_known_ = true;
    if (!std::exchange(keyframe_, {}).empty()) frames_ = {};
  }
  void end_pause() { pause_duration_ = {}; }

  /// False while the frames may depend on bundles before the first that the packager saw.
  bool is_size_known() const { return is_size_known_; }
  /// Consecutive frames need consecutive values of `index`.
  Bytes get_frame(uint64_t index) {
    Bytes& frame = frames_[index % frames_.size()];
    if (!frame.empty()) return frame;
    const auto parameters = h264::parse_sequence_parameters(keyframe_);
    return frame = parameters && parameters->macroblock_count <= max_macroblock_count
                       ? Bytes::copy_from(h264::build_black_frame(*parameters, index))
                       : Bytes::copy_from(get_black_frame(index));
  }

 private:
  /// The frame size limit of H.264 level 5.2. Bounds the size of a black frame.
  static constexpr int64_t max_macroblock_count = 36'864;

  Bytes keyframe_;
  /// Built on demand.
  std::array<Bytes, 2> frames_;
  Duration pause_duration_{};
  bool is_size_known_ = false;
};

}  // namespace tracksplit
