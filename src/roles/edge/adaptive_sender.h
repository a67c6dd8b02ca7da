#pragma once

#include "roles/edge/bandwidth_probe.h"
#include "roles/edge/bundle_encoder.h"

namespace tracksplit {

struct AdaptationCounters {
  uint64_t lowered_rendition_count = 0;
  uint64_t raised_rendition_count = 0;
  uint64_t skipped_bundle_count = 0;
  uint64_t padding_bytes = 0;
};

/// Sends one viewer the best rendition that its link carries. It writes only while the link's queue is short,
/// so a backlog stays in the cache, where its rendition can still change. docs/internals/edge.md has the
/// rules.
class AdaptiveSender {
 public:
  /// `rendition` is what the viewer's decoder has at its cursor.
  AdaptiveSender(Runtime& runtime, Connection& connection, ViewerProtocol protocol, RenditionIndex rendition,
                 AdaptationCounters& counters)
      : runtime_(runtime),
        connection_(connection),
        protocol_(protocol),
        counters_(counters),
        rendition_(rendition),
        target_(rendition) {}

  /// For a viewer without a cursor, whose link is unknown: selects the lowest video, and returns its last
  /// keyframe from `join_point` on.
  BundleIndex choose_first_bundle(const BundleCache& cache, size_t output_index, BundleIndex join_point);
  /// Follows each WatchAccepted.
  void start_stream();
  /// Advances `next_bundle` over what it sends or skips below `end`, and returns the number of sent bundles.
  /// Call it again within a timer tick while bundles remain or `is_probing`.
  size_t send_bundles(Feed& feed, size_t output_index, BundleIndex& next_bundle, BundleIndex end,
                      BundleEncoder& encoder);

  bool is_probing() const { return probe_.has_value(); }
  /// Whether a WriteGroup may serve the viewer. The group asks before each write.
  bool can_share_writes();

 private:
  /// Returns false if the transport reports no deliveries.
  bool sample_link();
  bool is_congested() const;
  void handle_congestion(const BundleCache& cache, size_t output_index, BundleIndex& next_bundle,
                         BundleIndex end);
  /// Also ends a probe, and starts the next one once the viewer has caught up.
  void lower_target(RenditionIndex target);
  void skip_to_live(const BundleCache& cache, BundleIndex& next_bundle, BundleIndex end);
  /// Returns the bundle's size.
  size_t send_bundle(Feed& feed, size_t output_index, BundleIndex index, BundleEncoder& encoder);
  /// Changes to `target_` or towards it, if the bundle allows that.
  void switch_rendition(const BundleCache& cache, BundleIndex index);
  void probe_link(const BundleCache& cache, size_t output_index, size_t written_size);

  Runtime& runtime_;
  Connection& connection_;
  const ViewerProtocol protocol_;
  AdaptationCounters& counters_;
  LinkEstimator link_;
  std::optional<BandwidthProbe> probe_;
  RenditionIndex rendition_;
  RenditionIndex target_;
  /// The viewer cannot decode the next bundle without the frames since the keyframe.
  bool needs_keyframe_ = false;
  Instant start_time_;
  Instant next_sample_time_;
  Instant next_probe_time_;
  /// The last time at which the viewer changed its rendition or had no backlog.
  Instant backlog_start_;
};

}  // namespace tracksplit
