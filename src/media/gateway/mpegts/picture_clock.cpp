#include "media/gateway/mpegts/picture_clock.h"

namespace tracksplit {
namespace {

/// Over 700 ms at 120 frames/s.
constexpr size_t max_waiting_count = 128;
/// A longer step is a jump of the clock.
constexpr Duration max_timestamp_interval = 1s;

}  // namespace

void PictureClock::add_frame(MediaFrame frame, std::optional<PesTimes> times) {
  if (times) {
    const Duration step = times->decode_time - last_time_.value_or(times->decode_time);
    if (!frame.follows_loss && step > 0us && step <= max_timestamp_interval)
      frame_interval_ = step / (untimed_count_ + 1);
    has_dropped_frame_ |= !frame_interval_ && !waiting_frames_.empty();
    for (int64_t index = 0; frame_interval_ && index < std::ssize(waiting_frames_); ++index)
      emit_frame(std::move(waiting_frames_[index]), {*last_time_ + (index + 1) * *frame_interval_});
    waiting_frames_.clear();
    waiting_size_ = untimed_count_ = 0;
    last_time_ = times->decode_time;
    has_reordering_ |= times->composition_offset != 0us;
    return emit_frame(std::move(frame), *times);
  }
  const bool is_full = waiting_frames_.size() == max_waiting_count ||
                       waiting_size_ + frame.payload.size() > max_queued_media_size;
  if (!last_time_ || frame.follows_loss || has_reordering_ || is_full) {
    has_missing_times_ |= last_time_ && !frame.follows_loss;
    has_dropped_frame_ = true;
    last_time_.reset();
    waiting_frames_.clear();
    return;
  }
  ++untimed_count_;
  if (frame_interval_) return emit_frame(std::move(frame), {*last_time_ + untimed_count_ * *frame_interval_});
  waiting_size_ += frame.payload.size();
  waiting_frames_.push_back(std::move(frame));
}

void PictureClock::emit_frame(MediaFrame frame, PesTimes times) {
  frame.follows_loss |= std::exchange(has_dropped_frame_, false);
  frame.decode_time = times.decode_time;
  frame.composition_offset = times.composition_offset;
  on_frame_(std::move(frame));
}

}  // namespace tracksplit
