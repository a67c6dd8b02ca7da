#pragma once

#include "media/gateway/access_unit_builder.h"
#include "media/gateway/big_endian.h"

namespace tracksplit {

/// Converts the FLV tag bodies of RTMP and Enhanced RTMP into frames. Each method returns nothing for a tag
/// without media or before its header, and throws MediaError for a malformed tag or an unsupported codec.
class FlvParser {
 public:
  std::optional<MediaFrame> parse_video_tag(ByteSpan body);
  std::optional<MediaFrame> parse_audio_tag(ByteSpan body);

 private:
  std::optional<MediaFrame> parse_nal_packet(Codec codec, uint8_t packet_type, bool has_composition_offset,
                                             BigEndianReader& reader);
  /// These two return the parameter sets of a decoder configuration record.
  std::vector<ByteSpan> parse_h264_configuration(ByteSpan record);
  std::vector<ByteSpan> parse_hevc_configuration(ByteSpan record);
  std::optional<MediaFrame> parse_audio_packet(MediaFrame frame, uint8_t packet_type, ByteSpan data);

  AccessUnitBuilder access_units_;
  size_t nal_length_size_ = 4;
  std::map<Codec, Bytes> audio_configurations_;
};

}  // namespace tracksplit
