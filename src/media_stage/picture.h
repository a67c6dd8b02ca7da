#pragma once

#include <opencv2/core.hpp>

#include "media_stage/ffmpeg.h"

namespace tracksplit {

/// Returns a writable copy of `source` in `format`, at the same size.
FfmpegPointer<AVFrame> convert_picture(const AVFrame& source, AVPixelFormat format);

/// Returns a view of plane `index` of a YUV420P or YUVA420P picture. Planes 1 and 2 have half the size.
cv::Mat get_plane(const AVFrame& picture, int index);

inline constexpr int color_plane_count = 3;

}  // namespace tracksplit
