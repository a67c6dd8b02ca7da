#include "hls/rendition.h"

#include "core/checksum.h"

namespace tracksplit {
namespace {

/// A segment stays available for as long again after it leaves the playlist (RFC 8216, section 6.2.2).
constexpr size_t retained_segment_count = 2 * Rendition::listed_segment_count + 1;
/// A part absorbs a shorter gap in the timeline, so that parts are contiguous.
constexpr Duration max_absorbed_gap = 100ms;
/// Bounds a part whose units have no duration.
constexpr size_t max_part_bundle_count = 32;

}  // namespace

Rendition::Rendition(std::unique_ptr<Packager> packager, BundleIndex first_index)
    : packager_(std::move(packager)), next_index_(first_index), next_window_(first_index / window_size) {
  if (first_index == 0) warmup_end_ = Duration::min();
}

bool Rendition::add_bundle(const Bundle& bundle) {
  if (bundle.index != next_index_ || is_finished_) return false;
  ++next_index_;
  PartInput& part = pending_part_;
  const MediaSpan span = get_media_span(bundle).value_or(MediaSpan{part.span.end, part.span.end});
  const Duration duration = span.end - span.start;
  if (!warmup_end_) warmup_end_ = span.start + Packager::max_memory;
  if (target_duration_ == 0us) target_duration_ = std::min<Duration>(duration, 100ms) * (2 * window_size - 1);

  const bool starts_segment =
      bundle.index / window_size == next_window_ &&
      (is_random_access_point(bundle) || bundle.index == 0 || next_index_ % window_size == 0);
  if (starts_segment) {
    complete_segment();
    ++next_window_;
  }
  if (part.bundles.empty()) {
    part.starts_segment = starts_segment;
    const bool is_contiguous = bundle.index != 0 && abs(span.start - part.span.end) <= max_absorbed_gap;
    part.span.start = is_contiguous ? part.span.end : span.start;
  }
  part.bundles.push_back(bundle);
  part.span.end = std::max(span.end, part.span.start);

  // Completing the part before the bundle that would overfill it arrives saves a frame interval of delay.
  const bool is_full = part.span.end + duration - part.span.start > part_target_duration ||
                       part.bundles.size() == max_part_bundle_count;
  if (is_full) complete_part();
  return is_full || starts_segment;
}

void Rendition::finish() {
  complete_segment();
  is_finished_ = true;
}

void Rendition::complete_part() {
  if (pending_part_.bundles.empty()) return;
  Part part{pending_part_.bundles.front().index, pending_part_.span, packager_->package_part(pending_part_)};
  pending_part_.bundles.clear();
  if (pending_part_.starts_segment) {
    if (segments_.empty() && (part.span.start < *warmup_end_ || !part.content.is_reproducible)) return;
    if (segments_.size() == retained_segment_count) segments_.pop_front();
    segments_.push_back(
        {.number = part.id / window_size, .header_id = compute_checksum(part.content.header)});
  }
  if (!segments_.empty()) segments_.back().parts.push_back(std::move(part));
}

void Rendition::complete_segment() {
  complete_part();
  if (segments_.empty()) return;
  segments_.back().is_complete = true;
  target_duration_ = std::max(target_duration_, segments_.back().get_duration());
}

}  // namespace tracksplit
