#include "media/gateway/converter/video_converter.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// Below 2 s, so that rounded timestamps do not add a frame to each group.
constexpr Duration keyframe_interval = 1990ms;
/// Bounds the work for one request. The start of a longer pause stays a gap.
constexpr Duration max_repeat_span = 10s;
constexpr Duration late_picture_interval = min_video_pause / 2;
/// A decoder holds back at most 16 pictures.
constexpr size_t max_first_frame_count = 16;
constexpr uint32_t max_kbps = 100'000;

PictureSize get_picture_size(const AVFrame& picture) {
  return {static_cast<uint16_t>(picture.width), static_cast<uint16_t>(picture.height)};
}

}  // namespace

ConversionResult VideoConverter::convert_frame(const ConversionRequest& request) {
  if (!picture_converter_ || request.video.max_pixel_count != settings_.max_pixel_count) {
    picture_converter_.emplace(request.video.max_pixel_count);
    converted_picture_.reset();
  }
  settings_ = request.video;
  last_output_time_ = std::max(last_output_time_, settings_.start_time);
  if (settings_.needs_keyframe) last_keyframe_time_.reset();
  if (request.frame) {
    last_decode_time_ = request.frame->decode_time;
    decoder_.decode_frame(*request.frame);
    if (picture_ != nullptr) {
      first_frames_.clear();
    } else if (first_frames_.size() < max_first_frame_count) {
      first_frames_.push_back(*request.frame);
    }
  }
  if (request.is_last) decoder_.flush();
  if (early_picture_ && (request.is_last || Duration(early_picture_->pts) <= settings_.repeat_end_time))
    present_picture(std::move(early_picture_));
  if (settings_.repeat_end_time && picture_ == nullptr) decode_held_picture();
  if (settings_.repeat_end_time) repeat_picture(*settings_.repeat_end_time, Content::substitute);
  return std::exchange(result_, {});
}

void VideoConverter::describe_source_picture(AVFrame& picture) {
  result_.source_picture_size = get_picture_size(picture);
  const ByteSpan matrix = get_side_data(picture, AV_FRAME_DATA_DISPLAYMATRIX);
  if (picture.key_frame != 0 || !matrix.empty()) orientation_ = Bytes::copy_from(matrix);
  set_side_data(picture, AV_FRAME_DATA_DISPLAYMATRIX, orientation_);
}

void VideoConverter::handle_decoded_picture(FfmpegPointer<AVFrame> picture) {
  if (picture->pts == AV_NOPTS_VALUE) return;
  describe_source_picture(*picture);
  if (early_picture_) {
    if (picture_ && early_picture_->pts >= picture->pts)
      early_picture_->pts = (picture_->pts + picture->pts) / 2;
    present_picture(std::move(early_picture_));
  }
  if (Duration(picture->pts) <= last_decode_time_ + min_video_pause / 2)
    return present_picture(std::move(picture));
  early_picture_ = std::move(picture);
}

void VideoConverter::present_picture(FfmpegPointer<AVFrame> picture) {
  const Duration time(picture->pts);
  if (picture_ && time - Duration(picture_->pts) > min_video_pause)
    repeat_picture(time - repeat_interval / 2, Content::own);
  picture_ = std::move(picture);
  converted_picture_.reset();
  if (!last_output_time_) return;
  if (time <= *last_output_time_) {
    // While late video is still behind the substitute frames, further substitutes are added, so that the
    // merger does not declare the video silent.
    if (time > last_substitute_time_ || time < next_late_picture_time_) return;
    next_late_picture_time_ = time + late_picture_interval;
    return encode_picture(*last_output_time_ + settings_.frame_interval, Content::substitute);
  }
  const Duration interval = settings_.frame_interval;
  if (settings_.limits_frame_rate && time < due_time_ - interval / 4) return;
  due_time_ = std::clamp(due_time_, time - interval / 2, time + interval / 4) + interval;
  encode_picture(time, Content::own);
}

// A flush would discard the references of the frames after the pause, so this takes a second decoder.
void VideoConverter::decode_held_picture() {
  SourceDecoder decoder([this](FfmpegPointer<AVFrame> picture) {
    if (picture->pts == AV_NOPTS_VALUE) return;
    describe_source_picture(*picture);
    picture_ = std::move(picture);
  });
  for (const MediaFrame& frame : std::exchange(first_frames_, {})) decoder.decode_frame(frame);
  decoder.flush();
}

void VideoConverter::repeat_picture(Duration end_time, Content content) {
  if (!last_output_time_ || picture_ == nullptr) return;
  const Duration interval = std::max(repeat_interval, settings_.frame_interval);
  const Duration start_time = std::max(*last_output_time_, end_time - max_repeat_span);
  for (Duration time = start_time + interval; time <= end_time; time += interval)
    encode_picture(time, content);
}

void VideoConverter::encode_picture(Duration time, Content content) {
  if (converted_picture_ == nullptr) converted_picture_ = picture_converter_->convert_picture(*picture_);
  AVFrame& picture = *converted_picture_;
  // Captions are a stream of commands, so each is sent once.
  set_side_data(picture, AV_FRAME_DATA_A53_CC,
                time.count() == picture_->pts ? get_side_data(*picture_, AV_FRAME_DATA_A53_CC) : ByteSpan());
  const bool is_keyframe = !last_keyframe_time_ || time - *last_keyframe_time_ >= keyframe_interval;
  if (is_keyframe) last_keyframe_time_ = time;
  picture.pts = time.count();
  picture.pict_type = is_keyframe ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  last_output_time_ = time;
  if (content == Content::substitute) last_substitute_time_ = time;

  if (!encoder_) {
    StageParameters parameters(nlohmann::json{{"max_kbps", std::min(settings_.max_kbps, max_kbps)}});
    encoder_.emplace(parameters);
  }
  encoder_->encode_picture(picture, static_cast<int>(std::max<int64_t>(1s / settings_.frame_interval, 1)),
                           [&](ByteSpan frame, bool is_idr) {
                             result_.frames.push_back({.is_keyframe = is_idr,
                                                       .is_repeated = content == Content::substitute,
                                                       .decode_time = time,
                                                       .payload = Bytes::copy_from(frame),
                                                       .picture_size = get_picture_size(picture)});
                           });
}

}  // namespace tracksplit
