#pragma once

#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Joins the slices of an H.264 or HEVC picture that arrive in separate RTMP messages with one timestamp.
/// Only the next picture shows that one is complete, so the first picture of a connection waits for it. Later
/// ones wait only if the encoder has split a picture.
class SliceAssembler {
 public:
  explicit SliceAssembler(MediaFrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  /// Throws MediaError if a picture exceeds max_payload_size.
  void add_frame(MediaFrame frame);
  /// Emits the waiting picture once video has paused for a few calls.
  void handle_tick();
  /// After an interruption, the waiting picture is dropped if it has fewer messages than the previous one.
  void finish_stream(bool is_interrupted);

 private:
  void append_slices(const MediaFrame& frame);
  void emit_picture();
  bool may_lack_slices() const { return message_count_ < previous_message_count_; }

  MediaFrameHandler on_frame_;
  std::optional<MediaFrame> picture_;
  /// The payload of `picture_`.
  std::string payload_;
  std::optional<Duration> last_decode_time_;
  size_t message_count_ = 0;
  size_t previous_message_count_ = 0;
  uint64_t idle_tick_count_ = 0;
  bool has_split_picture_ = false;
  bool has_lost_slice_ = false;
};

}  // namespace tracksplit
