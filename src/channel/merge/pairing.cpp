#include "channel/merge/pairing.h"

#include <algorithm>

namespace tracksplit {

std::optional<PerSource<Position>> find_bundle_end(const UnitWindows& units, PerSource<Position> start,
                                                   PerSource<SourceTime> gap_until) {
  const bool has_frame = units.video.contains(start.video);
  if (units.audio.contains(start.audio)) {
    const SourceTime earliest_frame_time =
        has_frame ? units.video[start.video].unit.timestamp : gap_until.video;
    if (units.audio[start.audio].unit.timestamp + max_skew < earliest_frame_time) {
      return PerSource<Position>{start.video, start.audio + 1};
    }
  }
  if (!has_frame) return std::nullopt;

  const Unit& frame = units.video[start.video].unit;
  const SourceTime end_time = frame.timestamp + std::min(frame.get_duration() / 2, max_skew);
  PerSource<Position> end{start.video + 1, start.audio};
  while (units.audio.contains(end.audio)) {
    const Unit& packet = units.audio[end.audio].unit;
    if (packet.timestamp >= end_time) return end;
    ++end.audio;
    if (packet.timestamp + packet.get_duration() >= end_time) return end;
  }
  if (gap_until.audio >= end_time) return end;
  return std::nullopt;
}

}  // namespace tracksplit
