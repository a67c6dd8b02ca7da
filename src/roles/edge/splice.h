#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Joins a viewer to an output that covers source time which the viewer has already received from another
/// one. It takes that output's consecutive bundles, from a join point on, and performs no I/O.
class Splice {
 public:
  enum class Precision : uint8_t {
    /// The viewer gets exactly the units after its last timestamps. Its first frame has the frames since the
    /// keyframe before it as decode-only.
    unit,
    /// The viewer gets unchanged bundles, from the first join point that can repeat nothing. For timestamps
    /// that are only an upper bound, or bundles that have to stay the same for all viewers.
    join_point,
  };
  enum class Action : uint8_t {
    /// The viewer starts after this bundle. No other action precedes it.
    skip,
    /// The viewer gets the bundle as add_bundle has changed it, even if it is empty.
    send_changed,
    /// The viewer gets the bundle that all viewers share.
    send_shared,
  };

  Splice(const TrackTimestamps& last_timestamps, Precision precision);

  Action add_bundle(Bundle& bundle, bool is_join_point);
  /// Every further action would be send_shared.
  bool is_finished() const { return state_ == State::finished; }

 private:
  enum class State : uint8_t {
    /// The viewer has been sent nothing.
    seeking,
    /// Some track may still repeat units.
    trimming,
    finished,
  };
  enum class VideoState : uint8_t { awaiting_keyframe, collecting_references, decodable };

  bool is_safe_join_point(const Bundle& bundle);
  /// Returns true if it has changed `video`.
  bool trim_video(BundleVideo& video);
  /// Forgets the timestamps that no unit after a bundle at `time` can repeat.
  void clear_passed_timestamps(SourceTime time);

  /// Each is cleared once its track has passed it.
  TrackTimestamps limits_;
  Precision precision_;
  State state_ = State::seeking;
  VideoState video_state_ = VideoState::awaiting_keyframe;
  /// The frames since the last keyframe, as decode-only.
  std::vector<OutputUnit> references_;
};

/// Returns true if a viewer at `last_timestamps` would be shown a frame or a packet of `bundle` out of order.
bool repeats_media(const Bundle& bundle, const TrackTimestamps& last_timestamps);

}  // namespace tracksplit
