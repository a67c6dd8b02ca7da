#pragma once

#include "media/gateway/access_unit_builder.h"
#include "media/whip/reorder_buffer.h"

namespace tracksplit::whip {

/// Assembles the frames of H.264 (RFC 6184) or VP8 (RFC 7741). After a lost or malformed packet, it drops
/// frames up to the next one at which a decoder can start.
class VideoDepacketizer {
 public:
  /// The frame has no times. `first_packet` has its RTP timestamp and its arrival time.
  using FrameHandler = std::function<void(MediaFrame frame, const OrderedPacket& first_packet)>;

  VideoDepacketizer(Codec codec, FrameHandler on_frame) : codec_(codec), on_frame_(std::move(on_frame)) {}

  /// Throws MediaError for a frame beyond max_payload_size, and for invalid parameter sets.
  void add_packet(OrderedPacket packet);
  /// Frames have been dropped, and none has followed.
  bool needs_keyframe() const { return needs_keyframe_; }

 private:
  void finish_frame();
  /// Return nothing if the packets are damaged or hold no picture.
  std::optional<MediaFrame> build_h264_frame();
  std::optional<MediaFrame> build_vp8_frame();

  Codec codec_;
  FrameHandler on_frame_;
  AccessUnitBuilder access_units_;
  /// Of the current frame, without gaps between them.
  std::vector<OrderedPacket> packets_;
  size_t size_ = 0;
  /// A packet is missing since the last one with a payload.
  bool has_gap_ = false;
  bool needs_keyframe_ = false;
};

}  // namespace tracksplit::whip
