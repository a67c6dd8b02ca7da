#pragma once

#include "media/gateway/converter/source_decoder.h"
#include "media/gateway/converter_messages.h"
#include "media/stages/h264_encoder.h"
#include "media/stages/picture_converter.h"

namespace tracksplit {

/// Converts any video to H.264 with a keyframe every 2 s, and repeats the last picture during pauses. Each
/// picture keeps its presentation time.
class VideoConverter {
 public:
  ConversionResult convert_frame(const ConversionRequest& request);

 private:
  /// A substitute frame has a timestamp for which the source may still send a picture.
  enum class Content : uint8_t { own, substitute };

  /// Reports its size, and gives it the stream's orientation.
  void describe_source_picture(AVFrame& picture);
  void handle_decoded_picture(FfmpegPointer<AVFrame> picture);
  void present_picture(FfmpegPointer<AVFrame> picture);
  /// Sets `picture_` to the last one that the decoder holds back.
  void decode_held_picture();
  void repeat_picture(Duration end_time, Content content);
  void encode_picture(Duration time, Content content);

  SourceDecoder decoder_{
      [this](FfmpegPointer<AVFrame> picture) { handle_decoded_picture(std::move(picture)); }};
  std::optional<PictureConverter> picture_converter_;
  std::optional<H264Encoder> encoder_;
  VideoConversion settings_;
  Duration last_decode_time_{};
  /// FFmpeg reports it for one picture, but it holds until the next keyframe.
  Bytes orientation_;
  /// A picture that left the decoder long before its time: it follows a pause, or that time is wrong.
  FfmpegPointer<AVFrame> early_picture_;
  /// The frames before the first picture has left the decoder.
  std::vector<MediaFrame> first_frames_;
  /// The latest picture as decoded, and as converted if it has been encoded.
  FfmpegPointer<AVFrame> picture_;
  FfmpegPointer<AVFrame> converted_picture_;
  /// Empty while frames are only decoded.
  std::optional<Duration> last_output_time_;
  std::optional<Duration> last_keyframe_time_;
  std::optional<Duration> last_substitute_time_;
  std::optional<Duration> next_late_picture_time_;
  /// When a limited frame rate allows the next picture.
  Duration due_time_ = -max_timestamp_magnitude;
  ConversionResult result_;
};

}  // namespace tracksplit
