#pragma once

#include <string>

#include "media/h264/sequence_parameters.h"

namespace tracksplit::h264 {

/// The start of a frame's first slice header.
struct FrameHeader {
  bool is_idr = false;
  bool is_reference = false;
  bool is_field = false;
  int64_t frame_number = 0;
  /// pic_order_cnt_lsb.
  int64_t order_count = 0;
};

/// `frame` is in Annex B. Returns nothing if it has no slice.
std::optional<FrameHeader> parse_frame_header(const SequenceParameters& parameters,
                                              std::span<const uint8_t> frame);

/// The frames that determine a repeat frame's header.
struct RepeatContext {
  /// In decode order.
  FrameHeader last_reference;
  /// In presentation order.
  FrameHeader last_shown;
  /// The reference frame whose picture is repeated.
  FrameHeader source;
  /// The repeat frame takes a frame_num, so later frames need `shift_frame_number`.
  bool is_reference = false;
};

/// Returns a P-frame of about 20 bytes in Annex B that skips every macroblock, and so repeats a picture.
/// Unless it is a reference frame, the frames after it decode as they would without it.
std::string build_repeat_frame(const SequenceParameters& parameters, const RepeatContext& context);

/// Returns `frame`, in Annex B, with `offset` added to the frame_num of each slice that is not IDR.
std::string shift_frame_number(const SequenceParameters& parameters, std::span<const uint8_t> frame,
                               int64_t offset);

}  // namespace tracksplit::h264
