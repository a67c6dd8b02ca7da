#pragma once

#include "media_ingest/aac_checks.h"
#include "media_ingest/h264.h"

namespace tracksplit {

/// Converts the FLV tag bodies that RTMP carries into frames. Each method returns nothing for a tag without
/// media, and throws MediaError for a malformed tag or an unsupported codec.
class FlvParser {
 public:
  std::optional<MediaFrame> parse_video_tag(ByteSpan body);
  std::optional<MediaFrame> parse_audio_tag(ByteSpan body);

 private:
  void parse_decoder_configuration(ByteSpan record);

  AccessUnitBuilder access_units_;
  size_t nal_length_size_ = 4;
  std::optional<AacFormat> audio_format_;
};

}  // namespace tracksplit
