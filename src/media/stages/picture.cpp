#include "media/stages/picture.h"

#include <opencv2/imgproc.hpp>

namespace tracksplit {

AVColorSpace PictureDescription::get_assumed_matrix() const {
  constexpr int high_definition_height = 720;
  const bool assumes_bt709 = matrix == AVCOL_SPC_UNSPECIFIED && size.height >= high_definition_height;
  return assumes_bt709 ? AVCOL_SPC_BT709 : matrix;
}

const int* PictureDescription::get_matrix_coefficients() const {
  return sws_getCoefficients(get_assumed_matrix());
}

PictureDescription describe_picture(const AVFrame& picture) {
  return {.size = {picture.width, picture.height},
          .sample_shape = {picture.sample_aspect_ratio.num, picture.sample_aspect_ratio.den},
          .range = picture.color_range,
          .matrix = picture.colorspace,
          .primaries = picture.color_primaries,
          .transfer = picture.color_trc,
          .chroma_location = picture.chroma_location};
}

cv::Mat get_plane(const AVFrame& picture, int index) {
  const int shift = index == 1 || index == 2 ? 1 : 0;
  return {AV_CEIL_RSHIFT(picture.height, shift), AV_CEIL_RSHIFT(picture.width, shift), CV_8UC1,
          picture.data[index], static_cast<size_t>(picture.linesize[index])};
}

void fill_black(AVFrame& picture) {
  get_plane(picture, 0).setTo(picture.color_range == AVCOL_RANGE_JPEG ? 0 : 16);
  for (const int index : {1, 2}) get_plane(picture, index).setTo(128);
}

void draw_slate(AVFrame& picture) {
  constexpr std::array<int, color_plane_count> background{48, 136, 123};
  constexpr int symbol_luma = 128;
  for (int index = 0; index < color_plane_count; ++index) get_plane(picture, index).setTo(background[index]);
  const int bar_width = std::min(picture.width, picture.height) / 24;
  for (const int offset : {-3 * bar_width / 2, bar_width / 2}) {
    const cv::Rect bar(picture.width / 2 + offset, picture.height / 2 - 2 * bar_width, bar_width,
                       4 * bar_width);
    get_plane(picture, 0)(bar).setTo(symbol_luma);
  }
}

cv::Mat reduce_plane(cv::Mat plane, cv::Size size) {
  // Area averaging is fast only for a factor of 2, and interpolation skips no pixel below that factor.
  while (plane.cols >= 2 * size.width && plane.rows >= 2 * size.height)
    cv::resize(plane, plane, {}, 0.5, 0.5, cv::INTER_AREA);
  cv::Mat reduced;
  cv::resize(plane, reduced, size);
  return reduced;
}

}  // namespace tracksplit
