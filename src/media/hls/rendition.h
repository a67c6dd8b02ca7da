#pragma once

#include <deque>

#include "media/hls/packager.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Cuts one track of consecutive bundles into HLS segments and parts, and keeps the recent ones.
///
/// Media time is divided into windows. Segment n starts at the first random access point in window n, or near
/// the window's end if there is none. So every edge gives a segment the same number and content, whenever it
/// started, and no input makes a segment longer than two windows. Parts cover the timeline without holes.
///
/// Players stretch pictures to the aspect ratio of the segment's header. So if a later keyframe in window n
/// has another aspect ratio than the first, segment n + 1 starts there, ahead of its window.
class Rendition {
 public:
  static constexpr Duration window_duration = 2250ms;
  /// Every segment's duration rounds to at most this, as HLS requires.
  static constexpr std::chrono::seconds target_duration{4};
  /// Whole frames fill at least the required 85% of it, at every usual frame rate.
  static constexpr Duration part_target_duration = max_part_duration;
  /// A shorter gap is rounding, and belongs to the part that follows it.
  static constexpr Duration max_absorbed_gap = 10ms;
  static constexpr size_t listed_segment_count = 8;
  /// The start of a segment depends on its own window and the two before it.
  static constexpr int warmup_window_count = 3;
  /// Of the ids that depend on a file's content. It exceeds every media time and segment number.
  static constexpr uint64_t min_content_id = uint64_t{1} << 62U;

  struct Part {
    MediaSpan span;
    PackagedPart content;
    /// In its URL. Normally the start in microseconds, which is known before the part's first bundle.
    uint64_t id = 0;
  };
  struct Segment {
    uint64_t number = 0;
    /// In its URL, once it is complete. Normally `number`.
    uint64_t id = 0;
    /// Never empty.
    std::vector<Part> parts;
    /// The checksum of the first part's header.
    uint32_t header_id = 0;
    bool is_complete = false;
    bool has_marks = false;
    /// Before its first bundle.
    TimelineState timeline;
    /// Of its bundles.
    std::vector<Cue> cues;

    Duration get_duration() const { return parts.back().span.end - parts.front().span.start; }
  };

  /// The incarnation starts at `origin_index`. The packager gets that bundle as index zero.
  Rendition(std::unique_ptr<Packager> packager, BundleIndex first_index, BundleIndex origin_index = 0);

  /// Ignores any but the next bundle. Returns true if a part or segment was completed. Throws
  /// std::runtime_error for media that cannot be packaged.
  bool add_bundle(Bundle bundle);
  void finish();
  /// Ends an output that other edges may have received further.
  void truncate();
  /// Like truncate, but lists no further segment.
  void abort();
  /// Allows gaps of a further `duration` to be filled; beyond that, a gap restarts the timeline. The owner
  /// passes the real time that has elapsed, so that a source may pause for as long as it likes.
  void extend_gap_budget(Duration duration);
  /// Ensures a segment boundary at the bundle nearest to `time`, where a recording continues. If that splits
  /// a segment, both halves have its number, and the second has its video's references as decode-only frames.
  void set_split_time(Duration time) { split_time_ = time; }
  /// Frees the segments with a lower number, except the last one.
  void remove_segments_before(uint64_t number) {
    while (segments_.size() > 1 && segments_.front().number < number) segments_.pop_front();
  }

  const std::deque<Segment>& get_segments() const { return segments_; }
  /// A live playlist lists a complete segment only together with the first part of the next. After a playlist
  /// that ends without a part, video.js requests an old position, and loops on the cached responses.
  bool is_listed(const Segment& segment) const {
    return segment.is_complete && (is_finished_ || &segment != &segments_.back());
  }
  BundleIndex get_next_index() const { return next_index_; }
  uint64_t get_next_part_id() const { return pending_part_.span.start.count(); }
  bool is_finished() const { return is_finished_; }
  /// Other edges may continue differently, so the ids of further files depend on their content.
  bool has_diverged() const { return has_diverged_; }

 private:
  /// A copy of a Rendition continues independently, and shares only the bytes of the existing parts.
  struct PackagerPointer : std::unique_ptr<Packager> {
    explicit PackagerPointer(std::unique_ptr<Packager> packager) : unique_ptr(std::move(packager)) {}
    PackagerPointer(const PackagerPointer& other) : unique_ptr(other->clone()) {}
    PackagerPointer(PackagerPointer&&) = default;
  };

  void end_preview();
  void append_bundle(Bundle bundle);
  void start_timeline(Duration time, bool needs_warmup);
  /// Completes what cannot hold a bundle with `span`.
  void advance_timeline(MediaSpan span, const Bundle& bundle);
  /// Returns whether a random access point at `time` starts the next segment ahead of its window.
  bool record_aspect_ratio(Duration time, const Bundle& bundle);
  void start_segment(Duration time);
  void split_segment();
  /// Collects `references_` before the split, and prepends them to the first frame after it.
  void carry_references(BundleVideo& video);
  /// Extends the timeline to `time` without bundles. The packager fills such parts, because hls.js stalls at
  /// a part that is marked as a gap.
  void fill_gap(Duration time);
  void complete_part();
  void complete_segment();

  PackagerPointer packager_;
  BundleIndex next_index_;
  BundleIndex origin_index_;
  bool is_previewing_;
  std::vector<Bundle> previewed_bundles_;
  /// The segment of `pending_part_`; none before the first bundle.
  std::optional<uint64_t> segment_number_;
  Duration segment_start_{};
  size_t segment_bundle_count_ = 0;
  /// The latest window that has a picture at a random access point, and the aspect ratio of its first one.
  std::pair<int64_t, double> window_aspect_ratio_{-1, 0};
  /// No segment that starts earlier is kept.
  Duration warmup_end_{};
  /// How much more of gaps may be filled.
  Duration gap_budget_{};
  /// None once the timeline has passed it.
  std::optional<Duration> split_time_;
  /// The frames from the last keyframe to the split.
  std::vector<OutputUnit> references_;
  /// After the last bundle.
  TimelineState timeline_;
  PartInput pending_part_;
  std::deque<Segment> segments_;
  bool has_changed_ = false;
  bool is_finished_ = false;
  bool has_diverged_ = false;
};

}  // namespace tracksplit
