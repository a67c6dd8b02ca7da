#pragma once

#include <deque>
#include <optional>

#include "base/core/unit.h"

namespace tracksplit {

/// Measures the distance between the sources: by how much the times of video frames exceed those of the audio
/// that arrives with them. A loss or a pause leaves it unchanged, and so does the network, which delays
/// adjacent frames alike. A step of one clock changes it by the size of the step.
class DistanceMeter {
 public:
  /// May return a distance if the previous frame was of the other source.
  std::optional<Duration> add_frame(Source source, Duration time, Instant arrival_time);

 private:
  std::optional<Source> last_source_;
  Duration last_time_{};
  Instant last_arrival_time_;
  /// At the latest change to each source.
  PerSource<std::optional<Duration>> differences_;
};

/// The distances that a connection has had.
class DistanceHistory {
 public:
  /// In a burst, only the order of frames measures the distance, to about one audio packet.
  static constexpr Duration min_resolution = 25ms;

  void add_distance(Duration distance);

  /// Medians, which are zero before the first distance.
  Duration get_initial_distance() const { return initial_distance_.value_or(get_recent_distance()); }
  Duration get_recent_distance() const;
  /// The median deviation of the recent distances.
  Duration get_noise() const;
  /// There are enough distances, and their noise cannot be taken for a change by `size`.
  bool can_resolve(Duration size) const;

 private:
  std::deque<Duration> distances_;
  std::optional<Duration> initial_distance_;
};

}  // namespace tracksplit
