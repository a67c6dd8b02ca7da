#include "media/stages/picture_history.h"

#include <utility>

namespace tracksplit {
namespace {

/// Bounds the time that the history adds to a failover.
constexpr int sample_count = 5;

}  // namespace

void PictureHistory::add_picture(const Presentation& presentation) {
  if (duration_ == 0us || presentation.picture == nullptr) return;
  const SourceTime timestamp = presentation.unit.timestamp;
  if (!first_time_) first_time_ = timestamp;
  if (timestamp >= next_sample_time_) {
    samples_.push_back({.picture = share_frame(*presentation.picture)});
    next_sample_time_ = timestamp + duration_ / sample_count;
  }
  samples_.back().timestamp = timestamp;
  while (timestamp - samples_.front().timestamp > duration_) samples_.pop_front();
}

std::deque<PictureHistory::Sample> PictureHistory::take_samples() {
  duration_ = 0us;
  return std::exchange(samples_, {});
}

}  // namespace tracksplit
