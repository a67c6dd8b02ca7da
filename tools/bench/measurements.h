#pragma once

#include "base/core/identifiers.h"
#include "base/core/rendition_index.h"
#include "base/core/unit.h"
#include "bench/gap_log.h"
#include "bench/histogram.h"
#include "bench/violations.h"

namespace tracksplit::bench {

/// What viewers observed of one planned fault.
struct FaultMeasurements {
  std::optional<Duration> output_gap;
  std::optional<Duration> recovery;
  uint64_t fallback_count = 0;
};

/// The frames that viewers got from one edge, and those whose added delay was above late_frame_threshold.
struct EdgeFrames {
  uint64_t total_count = 0;
  uint64_t late_count = 0;
};

/// A frame of base/core/frame_samples.h at a verifying viewer of the first output. Times are scenario times.
struct FrameDelivery {
  ChannelId incarnation = ChannelId::none;
  int64_t timestamp_us = 0;
  Duration due_time{};
  Duration ideal_release_time{};
  Duration arrival_time{};
  /// The arrival on the monotonic clock, since its epoch.
  Duration monotonic_time{};
  std::string edge_address;
};

/// The units of one source from `first_sequence` up to `end_sequence`.
struct UnitRange {
  uint32_t channel_index = 0;
  Source source = Source::video;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;

  auto operator<=>(const UnitRange&) const = default;
};

/// Of the viewers on shaped links.
struct AdaptationCounts {
  void merge(const AdaptationCounts& other);

  /// By rendition, and last those of audio alone.
  std::array<uint64_t, max_rendition_count + 1> bundle_counts{};
  uint64_t change_count = 0;
  uint64_t skipped_bundle_count = 0;
  uint64_t connection_count = 0;
};

/// What the clients of one thread, one process or one whole run observed.
struct Measurements {
  void merge(const Measurements& other);
  /// Reports the units of `skipped_ranges` that were not rejected. It needs the measurements of all shards.
  void check_skipped_ranges();

  ViolationLog violations;

  uint64_t acked_unit_count = 0;
  uint64_t delivered_unit_count = 0;
  uint64_t confirmed_cue_count = 0;
  uint64_t verified_cue_count = 0;
  uint64_t admitted_channel_count = 0;
  uint64_t refused_channel_count = 0;
  uint64_t ended_channel_count = 0;
  uint64_t suspended_channel_count = 0;
  /// The sum over those channels.
  Duration suspended_time{};
  uint64_t viewer_disconnect_count = 0;
  uint64_t viewer_refusal_count = 0;
  /// Units that the verifying viewers received, and the fallbacks among them.
  uint64_t verified_unit_count = 0;
  uint64_t fallback_count = 0;
  uint64_t bystander_fallback_count = 0;
  /// Payload bytes at all viewers after the warm-up.
  uint64_t received_size = 0;

  std::optional<Duration> skew;
  std::optional<Duration> output_gap;
  std::optional<Duration> admission_delay;
  std::optional<Duration> worst_channel_added_delay;
  /// Of the thread that was paused for longest after the warm-up.
  std::optional<Duration> generator_paused_time;
  std::optional<double> worst_track_fallback_ratio;

  Histogram delay;
  Histogram added_delay;
  Histogram bystander_delay;
  Histogram bystander_added_delay;
  Histogram ack_delay;
  Histogram join_delay;
  Histogram warmup_join_delay;
  Histogram generator_lag;

  /// The part of `added_delay` from each channel that has stalled, by channel index.
  std::map<uint32_t, Histogram> stalled_channel_delays;

  AdaptationCounts adaptation;
  GapLog gaps;
  /// The waits of the audience for its first frames.
  GapLog joins;
  /// Not a part of a shard's record.
  std::vector<FrameDelivery> sampled_frames;
  /// By the edge's address.
  std::map<std::string, EdgeFrames> edge_frames;

  /// Indexed like RunPlan::faults.
  std::vector<FaultMeasurements> faults;
  /// Connected viewers at each multiple of RunPlan::get_sample_interval().
  std::vector<uint64_t> viewer_counts;
  /// How often the splice of an audience viewer has skipped each range.
  std::map<UnitRange, uint64_t> skipped_ranges;
  std::vector<UnitRange> rejected_ranges;
};

/// Raises `maximum` to `value`; an empty optional is below every value.
template <class Value, class Other>
void raise_maximum(std::optional<Value>& maximum, const Other& value) {
  if (maximum < value) maximum = value;
}

}  // namespace tracksplit::bench
