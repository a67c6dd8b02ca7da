#pragma once

#include "media/gateway/access_unit_builder.h"
#include "media/gateway/mpegts/picture_clock.h"

namespace tracksplit {

/// Finds the pictures in the PES packets of a video stream. Those of H.264 and HEVC may start anywhere. Those
/// of the older codecs start with each packet that has a PTS.
///
/// Only the next picture proves that one is complete. It is emitted earlier if the multiplexer has shown that
/// it puts each picture into one packet, or if the owner calls emit_open_picture.
class PictureSplitter {
 public:
  PictureSplitter(Codec codec, MediaFrameHandler on_frame) : codec_(codec), clock_(std::move(on_frame)) {}

  /// All that can emit a frame throw MediaError.
  void start_packet(std::optional<PesTimes> times);
  void add_payload(ByteSpan payload);
  /// The packet has reached the length that its header declares.
  void end_packet();
  void emit_open_picture();
  /// Bytes are missing before the next packet.
  void discard_data();

  bool has_open_picture() const { return head_ == Head::picture && !buffer_.get_data().empty(); }
  /// So far, no picture has shared a packet or spanned two.
  bool is_aligned() const { return is_aligned_; }
  /// The multiplexer ignores the pictures' boundaries, so it may hold the end of one until it fills a packet.
  bool has_shared_packet() const { return has_shared_packet_; }
  /// Returns whether a picture has continued after it was emitted, since the previous call.
  bool take_truncation() { return std::exchange(has_truncation_, false); }
  bool take_missing_times() { return clock_.take_missing_times(); }

 private:
  /// What `buffer_` starts with.
  enum class Head : uint8_t { picture, rest_of_lost_picture, rest_of_emitted_picture };

  bool has_nal_units() const { return codec_ == Codec::h264 || codec_ == Codec::hevc; }
  void scan_nal_units();
  /// Whether the first `size` bytes are a field, and the second field follows without times of its own.
  bool awaits_second_field(size_t size);
  /// Emits or drops the first `size` bytes, after which a picture starts.
  void take_head(size_t size);

  Codec codec_;
  PictureClock clock_;
  AccessUnitBuilder access_units_;
  ElementaryStreamBuffer buffer_;
  Head head_ = Head::rest_of_lost_picture;
  /// No start code before this offset is unexamined.
  size_t scan_offset_ = 0;
  /// The first header after the last slice. It starts the next picture, unless a further slice of this one
  /// follows.
  std::optional<size_t> header_offset_;
  bool has_slice_ = false;
  bool has_sequence_parameters_ = false;
  bool has_second_field_ = false;
  std::optional<h264::SequenceParameters> sequence_parameters_;
  /// A multiplexer that splits large pictures has not split one of this size.
  size_t max_whole_packet_size_ = 0;
  bool is_aligned_ = true;
  bool has_shared_packet_ = false;
  bool has_delimiters_ = false;
  bool has_loss_ = true;
  bool has_truncation_ = false;
};

}  // namespace tracksplit
