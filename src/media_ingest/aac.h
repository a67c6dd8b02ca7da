#pragma once

#include "media_ingest/media_frame.h"

namespace tracksplit {

struct AacFormat {
  uint8_t sample_rate_index = 0;
  uint8_t channel_count = 0;

  /// The duration of `frame_count` frames, rounded once.
  Duration get_duration(int64_t frame_count) const;
  bool operator==(const AacFormat&) const = default;
};

struct AdtsHeader {
  AacFormat format;
  /// With the header.
  size_t frame_size = 0;
};

bool starts_with_adts_header(ByteSpan input);

/// These throw MediaError for anything but AAC-LC in mono or stereo with 1024 samples per frame.
AacFormat parse_audio_specific_config(ByteSpan config);
/// Returns nothing if `input` is shorter than a header.
std::optional<AdtsHeader> parse_adts_header(ByteSpan input);

Bytes build_adts_frame(const AacFormat& format, ByteSpan raw_frame);

}  // namespace tracksplit
