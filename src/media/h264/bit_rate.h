#pragma once

#include <algorithm>

namespace tracksplit::h264 {

/// Fewer frames get the same default bitrate, because slides need far more bits per pixel than motion does.
inline double get_rated_pixel_rate(double pixel_count, double frame_rate) {
  constexpr double min_rated_frame_rate = 30;
  return pixel_count * std::max(frame_rate, min_rated_frame_rate);
}

/// The video stages' default limit for the best rendition: 2.8 Mbit/s for 720p at 30 frames/s.
inline double get_default_bit_rate(double pixel_count, double frame_rate) {
  constexpr double bits_per_pixel = 0.1;
  // Headers would take most of the limit for a tiny picture.
  constexpr double min_bit_rate = 100e3;
  return std::max(bits_per_pixel * get_rated_pixel_rate(pixel_count, frame_rate), min_bit_rate);
}

}  // namespace tracksplit::h264
