#include "media/stages/presentation_queue.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// H.264 reorders at most 16 frames.
constexpr size_t max_queue_size = 17;
/// One SEI message holds 31 triplets.
constexpr size_t max_caption_size_per_picture = 31 * 3;

}  // namespace

void PresentationQueue::add_unit(Unit unit, FfmpegPointer<AVFrame> picture) {
  // A session that was cut among B-frames leaves pictures that must not answer the units of the next one.
  if (unit.has_flag(unit_flags::keyframe)) {
    future_pictures_.erase(future_pictures_.lower_bound(unit.timestamp - get_match_tolerance(unit)),
                           future_pictures_.end());
  }
  future_pictures_.emplace(unit.timestamp + Duration(unit.presentation_offset_us), std::move(picture));
  if (future_pictures_.size() > max_queue_size) future_pictures_.erase(std::prev(future_pictures_.end()));
  unit.payload = {};
  pending_units_.push_back(std::move(unit));
}

std::optional<Presentation> PresentationQueue::take_presentation(size_t reorder_depth) {
  if (pending_units_.empty()) return std::nullopt;
  const SourceTime timestamp = pending_units_.front().timestamp;
  const Duration tolerance = get_match_tolerance(pending_units_.front());
  const auto match = future_pictures_.lower_bound(timestamp - tolerance);
  const bool has_match = match != future_pictures_.end() && match->first <= timestamp + tolerance;
  const auto later_picture_count = static_cast<size_t>(std::distance(match, future_pictures_.end()));
  if (!has_match && expired_unit_count_ == 0 && later_picture_count <= reorder_depth &&
      pending_units_.size() <= max_queue_size) {
    return std::nullopt;
  }
  const bool is_repeated = !has_match || match->second == nullptr;
  while (future_pictures_.begin() != match) present_first_picture();
  if (has_match) present_first_picture();

  const auto captions_end =
      due_captions_.begin() + std::min(due_captions_.size(), max_caption_size_per_picture);
  Presentation presentation{.unit = std::move(pending_units_.front()),
                            .picture = current_picture_.get(),
                            .is_repeated = is_repeated,
                            .captions = {due_captions_.begin(), captions_end}};
  due_captions_.erase(due_captions_.begin(), captions_end);
  pending_units_.pop_front();
  if (expired_unit_count_ > 0) --expired_unit_count_;
  last_timestamp_ = timestamp;
  return presentation;
}

Duration PresentationQueue::get_match_tolerance(const Unit& unit) const {
  // The frame rate may have risen above that of the declared duration.
  const Duration interval = last_timestamp_ ? abs(unit.timestamp - *last_timestamp_) : max_skew;
  return std::min({unit.get_duration(), interval, max_skew}) / 2;
}

void PresentationQueue::present_first_picture() {
  FfmpegPointer<AVFrame> picture = std::move(future_pictures_.extract(future_pictures_.begin()).mapped());
  if (picture == nullptr) return;
  const std::span<const uint8_t> captions = get_side_data(*picture, AV_FRAME_DATA_A53_CC);
  if (due_captions_.size() < max_queue_size * max_caption_size_per_picture)
    due_captions_.insert(due_captions_.end(), captions.begin(), captions.end());
  current_picture_ = std::move(picture);
}

}  // namespace tracksplit
