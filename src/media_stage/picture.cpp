#include "media_stage/picture.h"

namespace tracksplit {

FfmpegPointer<AVFrame> convert_picture(const AVFrame& source, AVPixelFormat format) {
  auto picture = allocate_frame();
  picture->format = format;
  picture->width = source.width;
  picture->height = source.height;
  picture->sample_aspect_ratio = source.sample_aspect_ratio;
  picture->colorspace = source.colorspace;
  picture->color_primaries = source.color_primaries;
  picture->color_trc = source.color_trc;
  check_ffmpeg_call(av_frame_get_buffer(picture.get(), 0), "allocate a picture");
  if (source.format == format) {
    check_ffmpeg_call(av_frame_copy(picture.get(), &source), "copy a picture");
    picture->color_range = source.color_range;
    return picture;
  }
  const FfmpegPointer<SwsContext> scaler(
      sws_getContext(source.width, source.height, static_cast<AVPixelFormat>(source.format), source.width,
                     source.height, format, SWS_BILINEAR, nullptr, nullptr, nullptr));
  if (scaler == nullptr)
    throw std::runtime_error("cannot convert pixel_format=" + std::to_string(source.format));
  check_ffmpeg_call(sws_scale(scaler.get(), source.data, source.linesize, 0, source.height, picture->data,
                              picture->linesize),
                    "convert a picture");
  picture->color_range = AVCOL_RANGE_MPEG;
  return picture;
}

cv::Mat get_plane(const AVFrame& picture, int index) {
  const int shift = index == 1 || index == 2 ? 1 : 0;
  return {AV_CEIL_RSHIFT(picture.height, shift), AV_CEIL_RSHIFT(picture.width, shift), CV_8UC1,
          picture.data[index], static_cast<size_t>(picture.linesize[index])};
}

}  // namespace tracksplit
