#pragma once

#include "media_stage/picture.h"

namespace tracksplit {

/// Leaves only a few samples across `ellipse` in a YUV420P picture.
void blur_ellipse(AVFrame& picture, const cv::RotatedRect& ellipse);

}  // namespace tracksplit
