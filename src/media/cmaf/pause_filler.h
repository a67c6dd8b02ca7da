#pragma once

#include "media/cmaf/media_time.h"
#include "media/cmaf/picture_history.h"

namespace tracksplit {

/// Covers the pauses between the frames of consecutive bundles. After a hole in its video, a browser would
/// stall, and drop all frames up to the next keyframe.
class PauseFiller {
 public:
  struct Filler {
    /// Empty if there is no pause, or if the picture is unknown.
    Bytes fragment;
    bool is_black = false;
  };

  /// Returns what covers the time before `bundle`, which needs its audio only if it has no frame.
  Filler add_bundle(const Bundle& bundle, bool is_join_point);

 private:
  enum class Picture : uint8_t { unknown, decodable, black };
  /// Bounds the delay that a pause adds, and the rate of fillers.
  static constexpr Duration max_tolerance = 30ms;
  /// Chromium drops a frame that follows another within 1 ms.
  static constexpr Duration min_filler_duration = 2ms;

  Picture picture_ = Picture::unknown;
  PictureHistory history_;
  bool is_filling_ = false;
  /// Of the last frame or filler.
  std::optional<Duration> sample_end_;
  /// A shorter pause needs no filler. Browsers tolerate one as long as the previous sample.
  Duration tolerance_ = max_tolerance;
};

}  // namespace tracksplit
