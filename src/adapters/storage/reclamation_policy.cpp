#include "adapters/storage/reclamation_policy.h"

#include "adapters/storage/segment_pool.h"

namespace tracksplit::storage {
namespace {

constexpr size_t relocation_slack_segment_count = 4;
/// The share of the disk that entries may fill. The remainder is for the padding of batches and the margin of
/// is_low_on_space().
constexpr uint64_t capacity_percent = 85;

}  // namespace

bool ReclamationPolicy::is_low_on_space(int64_t spare_count) const {
  // A long log is written fast, so it needs more segments for the time until space is free.
  return spare_count < SegmentPool::min_prepared_count + std::ssize(table_.get_segments()) / 16;
}

uint64_t ReclamationPolicy::compute_capacity(int64_t spare_count) const {
  return compute_entry_size(spare_count - SegmentPool::min_prepared_count);
}

uint64_t ReclamationPolicy::compute_max_size(int64_t spare_count) const {
  return compute_entry_size(spare_count - 1);
}

uint64_t ReclamationPolicy::compute_entry_size(int64_t added_count) const {
  // The oldest and the open segment are partly empty.
  const int64_t count = std::ssize(table_.get_segments()) + added_count - 2;
  return std::max<int64_t>(count, 0) * options_.segment_size / 100 * capacity_percent;
}

bool ReclamationPolicy::should_close_segment(Instant now, int64_t spare_count) const {
  if (is_full(spare_count - 1)) return false;
  // The unused end of a segment must not cost retained entries.
  const Duration extension = is_low_on_space(spare_count - 1) ? max_retention_ : 0us;
  return now - table_.get_segments().back().open_time >= get_segment_duration() + extension;
}

bool ReclamationPolicy::should_relocate(Instant now, int64_t spare_count) const {
  const auto& segments = table_.get_segments();
  // The copies need up to one segment before they free one.
  if (segments.size() < 2 || (spare_count < 1 && segments.front().live_size > options_.segment_size / 16))
    return false;
  // Either of these rules writes at most one byte for each byte that it frees.
  if (table_.get_obsolete_size() >
      table_.get_live_size() + relocation_slack_segment_count * options_.segment_size)
    return true;
  if (is_low_on_space(spare_count) &&
      (segments.size() - 1) * options_.segment_size > 2 * table_.get_live_size())
    return true;
  // The oldest segment is older than any retention time, so its remaining entries belong to stalled replicas.
  // Segments are erased in order, so it blocks the erasure of the expired entries after it.
  return table_.get_obsolete_size() != 0 &&
         now - segments.front().open_time > max_retention_ + 2 * get_segment_duration();
}

}  // namespace tracksplit::storage
