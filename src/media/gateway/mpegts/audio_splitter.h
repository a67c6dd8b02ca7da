#pragma once

#include "media/gateway/mpegts/elementary_stream_buffer.h"

namespace tracksplit {

/// Finds the ADTS frames in the PES packets of an audio stream. The packets of other codecs pass as they are,
/// because the converter finds their frames.
class AudioSplitter {
 public:
  AudioSplitter(Codec codec, Bytes configuration, MediaFrameHandler on_frame)
      : codec_(codec), configuration_(std::move(configuration)), on_frame_(std::move(on_frame)) {}

  void start_packet(std::optional<PesTimes> times) { buffer_.start_packet(times); }
  void add_payload(ByteSpan payload) { buffer_.append_payload(payload); }
  void end_packet();
  /// Bytes are missing before the next packet.
  void discard_data();

 private:
  /// Removes the bytes before the next ADTS frame, and returns whether that has been found.
  bool find_frame_start();
  void emit_frame(size_t size, Duration duration);

  Codec codec_;
  Bytes configuration_;
  MediaFrameHandler on_frame_;
  ElementaryStreamBuffer buffer_;
  /// The decode time of the next frame. Unknown at the start and after a loss.
  std::optional<Duration> next_time_;
  bool is_synchronized_ = false;
};

}  // namespace tracksplit
