#pragma once

#include <string>

#include "media/h264/sequence_parameters.h"

namespace tracksplit::h264 {

/// Inserts an SEI message into `frame`, in Annex B, which says that its picture has one colour.
void mark_blank_picture(std::string& frame);

/// Recognizes a picture of one colour without decoding it: its slices are barely larger than the syntax of
/// their macroblocks. Colour bars, or two words on black, are at least 10% above the limit. A blank picture
/// with noise is recognized only by the mark of a stage that has decoded it.
class BlankPictureDetector {
 public:
  /// Frames are in Annex B.
  void add_keyframe(std::span<const uint8_t> frame, const SequenceParameters& parameters);
  void add_delta_frame(std::span<const uint8_t> frame);
  bool is_blank() const { return is_blank_; }

 private:
  double macroblock_count_ = 0;
  bool is_blank_ = false;
};

}  // namespace tracksplit::h264
