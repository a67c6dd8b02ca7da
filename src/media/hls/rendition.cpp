#include "media/hls/rendition.h"

#include <fmt/format.h>

#include "base/core/checksum.h"
#include "base/core/held_picture.h"
#include "media/h264/sequence_parameters.h"

namespace tracksplit {
namespace {

/// A segment stays available for as long again after it leaves the playlist (RFC 8216, section 6.2.2).
constexpr size_t retained_segment_count = 2 * Rendition::listed_segment_count + 1;
/// The rest of a longer frame counts as a gap.
constexpr Duration max_bundle_duration = 100ms;
/// A window without a random access point starts its segment this long before its end, so that the segment
/// is not empty if the next window starts with one.
constexpr Duration window_margin = 125ms;
static_assert(window_margin > max_bundle_duration + Rendition::max_absorbed_gap);
constexpr Duration max_segment_start_interval = 2 * Rendition::window_duration - window_margin;
static_assert(max_segment_start_interval + max_bundle_duration + Rendition::max_absorbed_gap <
              Rendition::target_duration + 500ms);
/// The lower renditions round their sizes.
constexpr double max_aspect_ratio_error = 0.02;
/// Filling a longer gap would push all media out of the retained segments anyway.
constexpr Duration max_filled_gap = retained_segment_count * Rendition::window_duration;
/// Bounds the work for a timeline that leaps ahead of real time, to that of a stream with one frame a second.
constexpr Duration gap_budget_per_bundle = 1s;
/// Covers the retained output of a channel that consists of pauses.
constexpr Duration max_gap_budget = 3 * max_filled_gap;
/// Bounds the memory for a timeline that hardly advances.
constexpr size_t max_segment_bundle_count = 2048;

Duration get_window_start(uint64_t number) {
  return static_cast<int64_t>(number) * Rendition::window_duration;
}
Duration get_latest_segment_start(uint64_t number) { return get_window_start(number + 1) - window_margin; }

/// `position` distinguishes equal files of one playlist.
uint64_t make_content_id(uint64_t position, uint32_t checksum) {
  return Rendition::min_content_id | (position % (uint64_t{1} << 30U)) << 32U | checksum;
}

}  // namespace

Rendition::Rendition(std::unique_ptr<Packager> packager, BundleIndex first_index, BundleIndex origin_index)
    : packager_(std::move(packager)),
      next_index_(first_index),
      origin_index_(origin_index),
      is_previewing_(first_index == origin_index),
      gap_budget_(max_gap_budget) {}

bool Rendition::add_bundle(Bundle bundle) {
  if (bundle.index != next_index_ || is_finished_) return false;
  ++next_index_;
  bundle.index -= origin_index_;
  if (is_previewing_) {
    previewed_bundles_.push_back(bundle);
    if (packager_->preview_bundle(bundle) || previewed_bundles_.size() == max_segment_bundle_count)
      end_preview();
  } else {
    append_bundle(std::move(bundle));
  }
  return std::exchange(has_changed_, false);
}

void Rendition::end_preview() {
  is_previewing_ = false;
  for (const Bundle& bundle : std::exchange(previewed_bundles_, {})) append_bundle(bundle);
}

void Rendition::append_bundle(Bundle bundle) {
  PartInput& part = pending_part_;
  MediaSpan span = get_media_span(bundle).value_or(MediaSpan{part.span.end, part.span.end});
  span.end = std::min(span.end, span.start + max_bundle_duration);
  const Duration gap = std::max(span.start - part.span.end, 0us);
  extend_gap_budget(gap_budget_per_bundle);
  if (bundle.timeline) timeline_ = *bundle.timeline;
  if (!segment_number_ || gap > std::min(max_filled_gap, gap_budget_)) {
    // All edges that have finished their warm-up see such a jump with the same state.
    const bool is_common_jump = segment_number_ && gap > max_filled_gap && part.span.end >= warmup_end_;
    start_timeline(span.start, /*needs_warmup=*/bundle.index != 0 && !is_common_jump);
    if (is_random_access_point(bundle)) record_aspect_ratio(span.start, bundle);
  } else {
    gap_budget_ -= gap;
    advance_timeline(span, bundle);
  }
  if (++segment_bundle_count_ > max_segment_bundle_count) {
    throw std::runtime_error(fmt::format("segment {} exceeds max_segment_bundle_count={}", *segment_number_,
                                         max_segment_bundle_count));
  }
  for (const Cue& cue : bundle.cues) timeline_.add_cue(cue);
  carry_references(bundle.video);
  part.bundles.push_back(std::move(bundle));
  part.span.end = std::max(span.end, part.span.end + 1us);
  // Completing the part before the bundle that would overfill it arrives saves a frame interval of delay.
  if (part.span.end + (span.end - span.start) - part.span.start > part_target_duration) complete_part();
}

void Rendition::extend_gap_budget(Duration duration) {
  gap_budget_ = std::min(gap_budget_ + duration, max_gap_budget);
}

void Rendition::finish() {
  end_preview();
  complete_segment();
  is_finished_ = true;
}

void Rendition::truncate() {
  if (is_finished_) return;
  end_preview();
  const bool has_open_part = pending_part_.span.start != pending_part_.span.end;
  complete_part();
  // Another edge may have a longer part with this start.
  if (has_open_part && !segments_.empty())
    segments_.back().parts.back().id = pending_part_.span.start.count() - 1;
  has_diverged_ = true;
  finish();
}

void Rendition::abort() {
  if (is_finished_) return;
  has_diverged_ = true;
  if (!segments_.empty()) segments_.back().is_complete = false;
  is_finished_ = true;
}

void Rendition::start_timeline(Duration time, bool needs_warmup) {
  if (time < 0s) {
    throw std::runtime_error(fmt::format("timestamp_us={} is below the minimum of {}",
                                         (time - to_media_time({})).count(), -to_media_time({}).count()));
  }
  if (split_time_ && time >= *split_time_ - max_absorbed_gap) split_time_.reset();
  references_.clear();
  segments_.clear();
  segment_number_ = time / window_duration;
  segment_bundle_count_ = 0;
  segment_start_ = time;
  static_assert((warmup_window_count - 1) * window_duration >= Packager::max_memory);
  warmup_end_ = needs_warmup ? get_window_start(*segment_number_ + warmup_window_count) : time;
  pending_part_ = {.span = {time, time}, .starts_segment = true, .timeline = timeline_};
}

void Rendition::advance_timeline(MediaSpan span, const Bundle& bundle) {
  const auto get_latest_end = [this] {
    return std::min(get_latest_segment_start(*segment_number_ + 1),
                    segment_start_ + max_segment_start_interval);
  };
  while (span.start >= get_latest_end()) start_segment(get_latest_end());
  if (is_random_access_point(bundle) &&
      (record_aspect_ratio(span.start, bundle) || span.start >= get_window_start(*segment_number_ + 1)))
    start_segment(span.start);
  if (split_time_ && std::max(pending_part_.span.end, (span.start + span.end) / 2) >= *split_time_)
    split_segment();
  const auto overfills_part = [&] { return span.end - pending_part_.span.start > part_target_duration; };
  if (overfills_part()) fill_gap(span.start);
  if (overfills_part()) complete_part();
}

bool Rendition::record_aspect_ratio(Duration time, const Bundle& bundle) {
  const auto parameters = h264::parse_sequence_parameters(bundle.video.frames.front().unit.payload);
  if (!parameters) return false;
  const double ratio = static_cast<double>(parameters->picture_size.width) / parameters->picture_size.height;
  const int64_t window = time / window_duration;
  if (window != window_aspect_ratio_.first) window_aspect_ratio_ = {window, ratio};
  // The margin makes the segment after this one start in its own window again.
  return std::abs(ratio / window_aspect_ratio_.second - 1) > max_aspect_ratio_error &&
         std::cmp_equal(*segment_number_, window) && time >= window * window_duration + window_margin &&
         time > segment_start_;
}

void Rendition::start_segment(Duration time) {
  if (split_time_ && *split_time_ < time - max_absorbed_gap) split_segment();
  fill_gap(time);
  complete_segment();
  ++*segment_number_;
  segment_start_ = time;
  segment_bundle_count_ = 0;
  pending_part_.starts_segment = true;
  pending_part_.timeline = timeline_;
}

// The segment's number and start stay, so later boundaries are those of a rendition without a split.
void Rendition::split_segment() {
  fill_gap(std::exchange(split_time_, std::nullopt).value());
  const bool is_boundary = pending_part_.starts_segment && pending_part_.span.start == pending_part_.span.end;
  if (is_boundary) return references_.clear();
  complete_segment();
  pending_part_.starts_segment = true;
  pending_part_.timeline = timeline_;
}

void Rendition::carry_references(BundleVideo& video) {
  std::vector<OutputUnit>& frames = video.frames;
  if (frames.empty() || is_held_picture(video)) return;
  const bool is_withheld = frames.back().unit.has_flag(unit_flags::withheld);
  if (is_withheld || video.is_independent()) references_.clear();
  if (is_withheld || (references_.empty() && !video.is_independent())) return;
  if (split_time_) {
    references_.insert(references_.end(), frames.begin(), frames.end());
    return;
  }
  for (OutputUnit& reference : references_) reference.unit.flags |= unit_flags::decode_only;
  frames.insert(frames.begin(), references_.begin(), references_.end());
  references_.clear();
}

void Rendition::fill_gap(Duration time) {
  MediaSpan& span = pending_part_.span;
  if (time - span.end <= max_absorbed_gap) return;
  while (time - span.start > part_target_duration) {
    span.end = std::max(span.end, span.start + part_target_duration);
    complete_part();
  }
  span.end = time;
}

void Rendition::complete_part() {
  const MediaSpan span = pending_part_.span;
  if (span.start == span.end) return;
  const PartInput input = std::exchange(pending_part_, {.span = {span.end, span.end}});
  Part part{span, packager_->package_part(input)};
  part.id = span.start.count();
  if (input.starts_segment) {
    if (segments_.empty() && (span.start < warmup_end_ || !part.content.is_reproducible)) return;
    if (segments_.size() == retained_segment_count) segments_.pop_front();
    segments_.push_back({.number = *segment_number_,
                         .header_id = compute_checksum(part.content.header),
                         .timeline = input.timeline});
  }
  if (segments_.empty()) return;
  Segment& segment = segments_.back();
  for (const Bundle& bundle : input.bundles)
    segment.cues.insert(segment.cues.end(), bundle.cues.begin(), bundle.cues.end());
  segment.has_marks |= part.content.needs_mark() || !segment.cues.empty();
  segment.parts.push_back(std::move(part));
  has_changed_ = true;
}

void Rendition::complete_segment() {
  complete_part();
  if (segments_.empty()) return;
  Segment& segment = segments_.back();
  if (std::exchange(segment.is_complete, true)) return;
  segment.id = segment.number;
  if (has_diverged_) {
    std::vector<uint32_t> checksums;
    checksums.reserve(segment.parts.size());
    for (const Part& part : segment.parts) checksums.push_back(compute_checksum(part.content.data));
    segment.id = make_content_id(segment.number, compute_checksum(encode_to_bytes(checksums)));
  }
  has_changed_ = true;
}

}  // namespace tracksplit
