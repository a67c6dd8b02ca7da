#pragma once

#include "protocol/client/client_messages.h"
#include "roles/edge/bundle_cache.h"

namespace tracksplit {

/// Joins a viewer to an output that covers source time which the viewer has already received from another
/// generation. The viewer gets exactly the units after its last timestamps, and its first frame has the
/// frames since the keyframe before it as decode-only. It only chooses each bundle's BundleEdit, so viewers
/// with equal edits share the result.
class Splice {
 public:
  enum class Decoder : uint8_t { needs_references, has_references };

  explicit Splice(const TrackTimestamps& last_timestamps, Decoder decoder = Decoder::needs_references);

  /// These take the output's consecutive bundles, each once.
  BundleEdit add_bundle(const BundleCache& cache, size_t output_index, BundleIndex index);
  /// Takes the bundle only if it has nothing for the viewer, and then returns true.
  bool skip_bundle(const BundleCache& cache, size_t output_index, BundleIndex index);

  /// The first cached units show that no bundle before the cache has a unit for the viewer. Call it before
  /// any bundle is taken.
  bool starts_within(const BundleCache& cache, size_t output_index) const;
  /// Frames are dropped unless the cache has their keyframe.
  bool needs_references() const { return decoder_ == Decoder::needs_references; }
  /// No further bundle would be changed.
  bool is_finished() const { return !needs_references() && limits_ == TrackTimestamps{}; }

 private:
  BundleEdit::Video edit_video(const BundleCache& cache, BundleIndex index);
  void advance_caption_lag(SourceTime bundle_time);

  /// Each is cleared once its track has passed it.
  TrackTimestamps limits_;
  /// The output's duration from the caption's limit to `lag_end_`, without the time that it has skipped.
  Duration caption_lag_{};
  std::optional<SourceTime> lag_end_;
  Decoder decoder_;
};

/// Exceeds the source time by which a caption follows its audio, even while its stage starts or fails over.
inline constexpr Duration max_caption_lag = 30s;

}  // namespace tracksplit
