#include "media/stages/rendition_encoder.h"

#include <fmt/format.h>

#include <future>

#include "adapters/stage/media_stage_configs.h"
#include "media/h264/blank_picture.h"
#include "media/h264/renditions.h"

namespace tracksplit {
namespace {

/// Bounds a keyframe's time on a link that just carries its rendition.
constexpr Duration rate_buffer_duration = 400ms;

/// The mean of a block hides noise, but not one letter.
constexpr int blank_block_size = 16;
constexpr double max_blank_range = 6;

/// All languages share the video, so players draw these texts. Every keyframe repeats them, also in the
/// lowest rendition, which limits their size.
std::string take_texts_message(StageParameters& parameters) {
  constexpr size_t max_size = 1024;
  const nlohmann::json texts = parameters.take_value("overlay_texts", nullptr);
  if (texts.is_null()) return {};
  if (!texts.is_object() ||
      !std::all_of(texts.begin(), texts.end(), std::mem_fn(&nlohmann::json::is_string)) ||
      texts.dump().size() > max_size) {
    throw std::invalid_argument(fmt::format(
        "parameter overlay_texts is not an object of up to {} bytes with a string for each language",
        max_size));
  }
  // The first 16 bytes are the UUID.
  return "tracksplit.texts" + texts.dump() + '\n';
}

bool is_blank(const AVFrame& picture) {
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(picture, index);
    const cv::Size size(std::max(plane.cols / blank_block_size, 1),
                        std::max(plane.rows / blank_block_size, 1));
    double minimum = 0;
    double maximum = 0;
    cv::minMaxLoc(reduce_plane(plane, size), &minimum, &maximum);
    if (maximum - minimum > max_blank_range) return false;
  }
  return true;
}

FfmpegPointer<AVFrame> reduce_picture(const AVFrame& picture, int short_side) {
  const double scale = static_cast<double>(short_side) / std::min(picture.width, picture.height);
  const auto scale_side = [scale](int side) { return 2 * static_cast<int>(std::lround(side * scale / 2)); };
  auto result = allocate_picture(AV_PIX_FMT_YUV420P, scale_side(picture.width), scale_side(picture.height));
  check_ffmpeg_call(av_frame_copy_props(result.get(), &picture), "av_frame_copy_props");
  // A player would assume another matrix for the smaller picture.
  result->colorspace = describe_picture(picture).get_assumed_matrix();
  for (int index = 0; index < color_plane_count; ++index) {
    const cv::Mat plane = get_plane(*result, index);
    reduce_plane(get_plane(picture, index), plane.size()).copyTo(plane);
  }
  return result;
}

}  // namespace

RenditionEncoder::RenditionEncoder(StageParameters& parameters)
    : best_encoder_(parameters), texts_message_(take_texts_message(parameters)) {
  const int count = lower_renditions.size();
  for (const LowerRendition& rendition :
       std::span(lower_renditions).last(parameters.take_integer("lower_rendition_count", count, 0, count))) {
    lower_encoders_.emplace_back(H264Encoder::Options{.preset = best_encoder_.get_options().preset,
                                                      .max_kbps = rendition.max_kbps,
                                                      .thread_count = 1,
                                                      .rate_buffer_duration = rate_buffer_duration});
  }
}

RenditionEncoder::Result RenditionEncoder::encode_picture(AVFrame& picture, int frame_rate) {
  const PictureDescription description = describe_picture(picture);
  // A new description restarts the best encoder, and the others must start with it.
  if (std::exchange(description_, description) != description) picture.pict_type = AV_PICTURE_TYPE_I;
  attach_texts(picture);
  auto lower_payload =
      std::async(std::launch::async, [&] { return encode_lower_renditions(picture, frame_rate); });
  Result result;
  best_encoder_.encode_picture(picture, frame_rate, [&](std::span<const uint8_t> frame, bool is_keyframe) {
    result.payload.assign(reinterpret_cast<const char*>(frame.data()), frame.size());
    result.is_keyframe = is_keyframe;
  });
  is_blank_ = (result.is_keyframe || is_blank_) && is_blank(picture);
  if (is_blank_) h264::mark_blank_picture(result.payload);
  result.payload += lower_payload.get();
  return result;
}

std::string RenditionEncoder::build_repeat_frame() {
  const auto renditions = std::span(lower_renditions).last(lower_encoders_.size());
  std::string payload = best_encoder_.build_repeat_frame();
  RenditionIndex payload_index = 0;
  for (size_t index = 0; index < renditions.size(); ++index) {
    if (renditions[index].applies_to(description_.size.width, description_.size.height))
      h264::append_rendition(payload, ++payload_index,
                             Bytes::copy_from(lower_encoders_[index].build_repeat_frame()));
  }
  return payload;
}

void RenditionEncoder::attach_texts(AVFrame& picture) const {
  const size_t size = picture.pict_type == AV_PICTURE_TYPE_I ? texts_message_.size() : 0;
  set_side_data(picture, AV_FRAME_DATA_SEI_UNREGISTERED,
                {reinterpret_cast<const uint8_t*>(texts_message_.data()), size});
}

std::string RenditionEncoder::encode_lower_renditions(const AVFrame& picture, int frame_rate) {
  const auto renditions = std::span(lower_renditions).last(lower_encoders_.size());
  std::string payload;
  RenditionIndex payload_index = 0;
  FfmpegPointer<AVFrame> reduced;
  for (size_t index = 0; index < renditions.size(); ++index) {
    if (!renditions[index].applies_to(picture.width, picture.height)) continue;
    reduced = reduce_picture(reduced != nullptr ? *reduced : picture, renditions[index].short_side);
    if (index + 1 == renditions.size()) {
      const Duration time(picture.pts);
      if (time - lowest_keyframe_time_ >= lowest_keyframe_interval) reduced->pict_type = AV_PICTURE_TYPE_I;
      if (reduced->pict_type == AV_PICTURE_TYPE_I) lowest_keyframe_time_ = time;
      attach_texts(*reduced);
    }
    lower_encoders_[index].encode_picture(*reduced, frame_rate,
                                          [&](std::span<const uint8_t> frame, bool /*is_keyframe*/) {
                                            h264::append_rendition(payload, ++payload_index, frame);
                                          });
  }
  return payload;
}

}  // namespace tracksplit
