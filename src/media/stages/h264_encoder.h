#pragma once

#include "base/core/time.h"
#include "media/h264/repeat_frame.h"
#include "media/stages/picture.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Encodes with x264, without B-frames or delay. Only the first picture, a picture with a new description and
/// one of type AV_PICTURE_TYPE_I become IDR frames, each with parameter sets.
class H264Encoder {
 public:
  struct Options {
    std::string preset;
    /// Zero selects a default from the pixel rate, as it does for `thread_count`.
    int max_kbps = 0;
    int thread_count = 0;
    /// The time over which `max_kbps` holds.
    Duration rate_buffer_duration = 1s;
  };

  explicit H264Encoder(Options options) : options_(std::move(options)) {}
  explicit H264Encoder(StageParameters& parameters);

  const Options& get_options() const { return options_; }

  /// `picture` is YUV420P with `pts` in microseconds. Calls `on_frame` exactly once.
  void encode_picture(const AVFrame& picture, int frame_rate,
                      const std::function<void(std::span<const uint8_t> frame, bool is_keyframe)>& on_frame);
  /// Returns a frame that shows the last picture again, at almost no cost. The later frames depend on it.
  /// Empty before the first picture.
  std::string build_repeat_frame();

 private:
  void configure_encoder(AVCodecContext& encoder) const;

  const Options options_;
  PictureDescription description_;
  std::optional<h264::SequenceParameters> sequence_parameters_;
  std::optional<h264::FrameHeader> last_header_;
  /// Since the last IDR frame. x264 does not know of them.
  int64_t repeat_count_ = 0;
  int frame_rate_ = 0;
  FfmpegPointer<AVCodecContext> encoder_;
};

}  // namespace tracksplit
