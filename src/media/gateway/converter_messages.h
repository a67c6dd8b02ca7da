#pragma once

// Between the gateway and the program tracksplit-converter, which answers each request with one result.
// A running ingest starts the converter of a newly installed release, so these messages and MediaFrame
// gain fields only as docs/internals/formats.md describes.

#include "base/wire/frame.h"
#include "media/gateway/media_frame.h"

namespace tracksplit {

inline constexpr const char* converter_program_name = "tracksplit-converter";

/// Video pauses if it has no frame for this long. Its last picture is then repeated.
inline constexpr Duration min_video_pause = 400ms;
inline constexpr Duration repeat_interval = Duration(1s) / 15;

/// AAC frames overlap, so the decoder and the encoder each need one before the first that is output.
inline constexpr int replayed_audio_packet_count = 2;

struct VideoConversion {
  /// Only later pictures are output. While it is empty, frames are only decoded.
  std::optional<Duration> start_time;
  /// No further picture up to this time has arrived.
  std::optional<Duration> repeat_end_time;
  bool needs_keyframe = false;
  /// Zero is unlimited.
  int64_t max_pixel_count = 0;
  Duration frame_interval{};
  /// Drops the pictures that exceed the rate of `frame_interval`.
  bool limits_frame_rate = false;
  uint32_t max_kbps = 0;
};

/// All requests to one process have the same source.
struct ConversionRequest {
  static constexpr MessageType type = 1;
  static constexpr size_t base_field_count = 5;
  Source source = Source::video;
  std::optional<MediaFrame> frame;
  VideoConversion video;
  /// In the first request for audio that has passed unchanged so far: where that ends. The first
  /// `replayed_audio_packet_count` frames precede this time, and the output keeps their format.
  std::optional<Duration> audio_splice_time;
  /// Asks for all that the codecs hold back.
  bool is_last = false;
  /// Zero is unlimited.
  uint32_t max_audio_kbps = 0;
  /// In the first request to the successor of a failed converter: the last output of that one. The output
  /// continues directly after it, in its format.
  std::optional<MediaFrame> previous_audio_packet;
};

struct ConversionResult {
  static constexpr MessageType type = 2;
  /// H.264 without B-frames, or AAC-LC in ADTS.
  std::vector<MediaFrame> frames;
  /// Of the last decoded picture.
  std::optional<PictureSize> source_picture_size;
};

}  // namespace tracksplit
