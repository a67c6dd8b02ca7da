#pragma once

#include <optional>
#include <vector>

#include "base/core/unit.h"
#include "media/stages/ffmpeg.h"

namespace tracksplit {

/// Returns each unit's own picture at once, in decode order. A stream may start at an IDR frame, at an open
/// group of pictures or at the recovery point of an intra refresh.
class H264Decoder {
 public:
  H264Decoder();

  /// Returns null if `unit` is damaged, has no picture, or depends on frames before the stream's start. A
  /// picture has its presentation time as `pts`, and the stream's display matrix as side data.
  FfmpegPointer<AVFrame> decode_picture(const Unit& unit);
  /// Returns a black picture of the stream's size. Throws if no parameter set has been decoded.
  FfmpegPointer<AVFrame> make_black_picture() const;
  /// Returns how many pictures may precede a picture in decode order and follow it in presentation order.
  size_t get_reorder_depth() const { return decoder_->has_b_frames; }
  /// Returns zero if the stream declares none.
  double get_declared_frame_rate() const;

 private:
  void restart_decoder();
  void follow_sequence_parameters(std::span<const uint8_t> keyframe);
  void keep_display_matrix(AVFrame& picture, bool is_keyframe);

  FfmpegPointer<AVCodecContext> decoder_;
  std::vector<uint8_t> sequence_parameters_;
  /// The pictures that are presented before this time are incomplete.
  std::optional<SourceTime> recovery_time_;
  std::vector<uint8_t> display_matrix_;
};

}  // namespace tracksplit
