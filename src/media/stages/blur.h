#pragma once

#include "media/stages/picture.h"

namespace tracksplit {

/// Leaves only a few samples across `ellipse` in a YUV420P picture.
void blur_ellipse(AVFrame& picture, const cv::RotatedRect& ellipse);
/// Blurs every sample that `rectangle` overlaps.
void blur_rectangle(AVFrame& picture, const cv::Rect2f& rectangle);

}  // namespace tracksplit
