#pragma once

#include "media/gateway/access_unit_builder.h"
#include "media/gateway/big_endian.h"

namespace tracksplit {

/// Converts the FLV tag bodies of RTMP and Enhanced RTMP into frames. Each method returns nothing for a tag
/// that is truncated, has no media or precedes its header, and throws MediaError for an unsupported codec.
class FlvParser {
 public:
  std::optional<MediaFrame> parse_video_tag(ByteSpan body);
  std::optional<MediaFrame> parse_audio_tag(ByteSpan body);
  /// Returns whether a tag has been truncated since the last call.
  bool take_truncation() { return std::exchange(has_truncation_, false); }

 private:
  /// These two throw TruncationError.
  std::optional<MediaFrame> read_video_tag(ByteSpan body);
  std::optional<MediaFrame> read_audio_tag(ByteSpan body);
  std::optional<MediaFrame> parse_nal_packet(Codec codec, uint8_t packet_type, bool has_composition_offset,
                                             BigEndianReader& reader);
  /// These two return the parameter sets of a decoder configuration record.
  std::vector<ByteSpan> parse_h264_configuration(ByteSpan record);
  std::vector<ByteSpan> parse_hevc_configuration(ByteSpan record);
  std::optional<MediaFrame> parse_audio_packet(MediaFrame frame, uint8_t packet_type, ByteSpan data);

  AccessUnitBuilder access_units_;
  size_t nal_length_size_ = 4;
  bool has_lost_video_ = false;
  bool has_truncation_ = false;
  std::map<Codec, Bytes> audio_configurations_;
};

}  // namespace tracksplit
