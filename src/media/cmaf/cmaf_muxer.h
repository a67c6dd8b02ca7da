#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/core/time.h"

namespace tracksplit {

/// The timescale of audio is its sample rate.
inline constexpr int video_timescale = 90'000;

struct TrackFormat {
  /// Video: an H.264 keyframe in Annex B with its parameter sets. Audio: an AAC AudioSpecificConfig.
  std::span<const uint8_t> configuration;
  /// Zero for video.
  int sample_rate = 0;
  int channel_count = 0;
};

struct MediaSample {
  /// H.264 in Annex B, or raw AAC.
  std::span<const uint8_t> data;
  Duration decode_time{};
  Duration presentation_time{};
  Duration duration{};
  bool is_keyframe = true;
};

/// Writes fragmented MP4. It has no state, so the output depends on the arguments alone. Both methods throw
/// std::runtime_error for media that cannot be muxed.
class CmafMuxer {
 public:
  virtual ~CmafMuxer() = default;
  virtual std::string write_header(const TrackFormat& format) const = 0;
  virtual std::string write_fragment(const TrackFormat& format, std::span<const MediaSample> samples,
                                     int sequence_number) const = 0;
};

/// Throws std::runtime_error.
const CmafMuxer& load_cmaf_muxer();

}  // namespace tracksplit

/// The module's entry point.
extern "C" const tracksplit::CmafMuxer* tracksplit_get_cmaf_muxer();
