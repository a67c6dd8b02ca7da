#pragma once

#include <opencv2/core.hpp>

#include "media/stages/ffmpeg.h"

namespace tracksplit {

/// What a player must know, besides the samples, to display a picture.
struct PictureDescription {
  cv::Size size;
  /// The sample aspect ratio; 0 by 1 if it is unknown.
  cv::Size sample_shape;
  AVColorRange range = AVCOL_RANGE_UNSPECIFIED;
  AVColorSpace matrix = AVCOL_SPC_UNSPECIFIED;
  AVColorPrimaries primaries = AVCOL_PRI_UNSPECIFIED;
  AVColorTransferCharacteristic transfer = AVCOL_TRC_UNSPECIFIED;
  AVChromaLocation chroma_location = AVCHROMA_LOC_UNSPECIFIED;

  bool operator==(const PictureDescription&) const = default;
  /// Returns the matrix, or BT.709 where players assume that for an unspecified one.
  AVColorSpace get_assumed_matrix() const;
  /// Returns libswscale's coefficients of that matrix.
  const int* get_matrix_coefficients() const;
};

PictureDescription describe_picture(const AVFrame& picture);

/// Returns a view of plane `index` of a YUV420P or YUVA420P picture. Planes 1 and 2 have half the size.
cv::Mat get_plane(const AVFrame& picture, int index);
/// `picture` is YUV420P.
void fill_black(AVFrame& picture);
/// Replaces a YUV420P picture by a pause symbol, which needs no language or font.
void draw_slate(AVFrame& picture);
/// Returns a copy of `plane` at `size`.
cv::Mat reduce_plane(cv::Mat plane, cv::Size size);

inline constexpr int color_plane_count = 3;

}  // namespace tracksplit
