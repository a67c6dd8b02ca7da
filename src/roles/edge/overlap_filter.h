#pragma once

#include "roles/edge/bundle_cache.h"

namespace tracksplit {

/// Finds where a viewer may start in a successor without a step back in time. A log that keeps its quorum
/// beyond a partition can accept a takeover, and then covers the same source time as its successor.
class OverlapFilter {
 public:
  /// The viewer has received the output's bundles before `end`.
  void record_position(const BundleCache& cache, size_t output_index, BundleIndex end);
  /// Advances `next_bundle` past the successor's received bundles that the viewer must skip. Returns true if
  /// the viewer can start there.
  bool skip_bundles(const BundleCache& cache, size_t output_index, BundleIndex& next_bundle);
  bool has_overlap() const { return has_overlap_; }

 private:
  bool repeats_time(const BundleCache& cache, size_t output_index, BundleIndex index) const;

  std::optional<SourceTime> last_frame_timestamp_;
  std::optional<SourceTime> last_packet_timestamp_;
  /// Reset when the successor's captions have passed it.
  std::optional<SourceTime> last_caption_timestamp_;
  bool has_overlap_ = false;
};

}  // namespace tracksplit
