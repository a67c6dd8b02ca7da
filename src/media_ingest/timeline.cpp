#include "media_ingest/timeline.h"

namespace tracksplit {
namespace {

/// Below the distance at which a merger rejects a timestamp as a jump.
constexpr Duration max_distance = 8s;
constexpr Duration max_backward_step = 500ms;
/// Separates the two sides of a discontinuity.
constexpr Duration splice_gap = 40ms;

}  // namespace

Duration Timeline::map_time(Source source, Duration encoder_time) {
  Duration& offset = offsets_[source];
  if (!is_continuous(source, encoder_time + offset)) {
    offset = offsets_[source == Source::video ? Source::audio : Source::video];
    if (!is_continuous(source, encoder_time + offset)) offset = *latest_time_ + splice_gap - encoder_time;
  }
  const Duration time = encoder_time + offset;
  last_times_[source] = time;
  latest_time_ = std::max(time, latest_time_.value_or(time));
  return time;
}

bool Timeline::is_continuous(Source source, Duration time) const {
  if (!latest_time_) return true;
  return abs(time - *latest_time_) <= max_distance &&
         time >= last_times_[source].value_or(time) - max_backward_step;
}

}  // namespace tracksplit
