#pragma once

#include <deque>

#include "hls/packager.h"

namespace tracksplit {

/// Cuts one track of consecutive bundles into HLS segments and parts, and keeps the recent ones.
///
/// Segment n starts at the first random access point among the bundles [64n, 64n + 64), or at the last of
/// them if there is none. So every edge gives a segment the same number and content, whenever it started.
class Rendition {
 public:
  static constexpr BundleIndex window_size = 64;
  static constexpr Duration part_target_duration = 250ms;
  static constexpr size_t listed_segment_count = 8;

  struct Part {
    /// The index of its first bundle.
    BundleIndex id = 0;
    MediaSpan span;
    PackagedPart content;
  };
  struct Segment {
    uint64_t number = 0;
    /// Never empty.
    std::vector<Part> parts;
    /// The checksum of the first part's header.
    uint32_t header_id = 0;
    bool is_complete = false;

    Duration get_duration() const { return parts.back().span.end - parts.front().span.start; }
  };

  /// `first_index` must be a multiple of window_size.
  Rendition(std::unique_ptr<Packager> packager, BundleIndex first_index);

  /// Ignores any but the next bundle. Returns true if a part or segment was completed. Throws like Packager.
  bool add_bundle(const Bundle& bundle);
  void finish();

  const std::deque<Segment>& get_segments() const { return segments_; }
  BundleIndex get_next_index() const { return next_index_; }
  BundleIndex get_next_part_id() const { return next_index_ - pending_part_.bundles.size(); }
  Duration get_target_duration() const { return target_duration_; }
  bool is_finished() const { return is_finished_; }

 private:
  void complete_part();
  void complete_segment();

  std::unique_ptr<Packager> packager_;
  BundleIndex next_index_;
  /// The lowest window in which no segment has started.
  uint64_t next_window_;
  /// No segment that starts earlier is kept; unknown until the first bundle.
  std::optional<Duration> warmup_end_;
  PartInput pending_part_;
  std::deque<Segment> segments_;
  Duration target_duration_{};
  bool is_finished_ = false;
};

}  // namespace tracksplit
