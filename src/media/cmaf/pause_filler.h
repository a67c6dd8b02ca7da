#pragma once

#include "media/cmaf/media_time.h"
#include "media/cmaf/picture_history.h"
#include "protocol/client/browser_messages.h"

namespace tracksplit {

/// Covers the pauses between the frames of consecutive bundles. After a hole in its video, a browser would
/// stall, and drop all frames up to the next keyframe.
class PauseFiller {
 public:
  struct Filler {
    /// Empty if there is no pause, or if the picture is unknown.
    Bytes fragment;
    /// Set if the fragment is a keyframe.
    std::optional<TrackHeader> header;
  };

  /// Returns what covers the time before `bundle`, which needs its audio only if it has no frame.
  Filler add_bundle(const Bundle& bundle, bool is_join_point);
  /// Precedes the bundle of a held picture. If that is a lone keyframe, it becomes a filler every second, for
  /// the viewers who have joined since. A longer group would flash on the screens of all others.
  void add_held_picture(const BundleVideo& picture);

 private:
  enum class Picture : uint8_t { unknown, decodable, black };

  /// A new viewer has no sound either until it gets a keyframe.
  static constexpr Duration held_keyframe_interval = 1s;
  /// Bounds the delay that a pause adds, and the rate of fillers.
  static constexpr Duration max_tolerance = 30ms;
  /// Chromium drops a frame that follows another within 1 ms.
  static constexpr Duration min_filler_duration = 2ms;

  Picture picture_ = Picture::unknown;
  PictureHistory history_;
  bool is_filling_ = false;
  /// From then, the next filler is the only frame of `history_`.
  Duration next_keyframe_time_ = Duration::max();
  /// Of the last frame or filler.
  std::optional<Duration> sample_end_;
  /// A shorter pause needs no filler. Browsers tolerate one as long as the previous sample.
  Duration tolerance_ = max_tolerance;
};

}  // namespace tracksplit
