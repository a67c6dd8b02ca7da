#include "bench/measurements.h"

#include "bench/channel_ledger.h"

namespace tracksplit::bench {

void AdaptationCounts::merge(const AdaptationCounts& other) {
  for (size_t index = 0; index < bundle_counts.size(); ++index)
    bundle_counts[index] += other.bundle_counts[index];
  change_count += other.change_count;
  skipped_bundle_count += other.skipped_bundle_count;
  connection_count += other.connection_count;
}

void Measurements::merge(const Measurements& other) {
  using Self = Measurements;
  violations.merge(other.violations);
  for (const auto counter :
       {&Self::acked_unit_count, &Self::delivered_unit_count, &Self::confirmed_cue_count,
        &Self::verified_cue_count, &Self::admitted_channel_count, &Self::refused_channel_count,
        &Self::ended_channel_count, &Self::suspended_channel_count, &Self::viewer_disconnect_count,
        &Self::viewer_refusal_count, &Self::verified_unit_count, &Self::fallback_count,
        &Self::bystander_fallback_count, &Self::received_size}) {
    this->*counter += other.*counter;
  }
  suspended_time += other.suspended_time;
  for (const auto maximum : {&Self::skew, &Self::output_gap, &Self::admission_delay,
                             &Self::worst_channel_added_delay, &Self::generator_paused_time}) {
    raise_maximum(this->*maximum, other.*maximum);
  }
  raise_maximum(worst_track_fallback_ratio, other.worst_track_fallback_ratio);
  for (const auto histogram :
       {&Self::delay, &Self::added_delay, &Self::bystander_delay, &Self::bystander_added_delay,
        &Self::ack_delay, &Self::join_delay, &Self::warmup_join_delay, &Self::generator_lag}) {
    (this->*histogram).merge(other.*histogram);
  }
  for (const auto& [index, histogram] : other.stalled_channel_delays)
    stalled_channel_delays[index].merge(histogram);
  adaptation.merge(other.adaptation);
  gaps.merge(other.gaps);
  joins.merge(other.joins);
  sampled_frames.insert(sampled_frames.end(), other.sampled_frames.begin(), other.sampled_frames.end());
  for (const auto& [edge, frames] : other.edge_frames) {
    edge_frames[edge].total_count += frames.total_count;
    edge_frames[edge].late_count += frames.late_count;
  }
  faults.resize(std::max(faults.size(), other.faults.size()));
  for (size_t index = 0; index < other.faults.size(); ++index) {
    raise_maximum(faults[index].output_gap, other.faults[index].output_gap);
    raise_maximum(faults[index].recovery, other.faults[index].recovery);
    faults[index].fallback_count += other.faults[index].fallback_count;
  }
  viewer_counts.resize(std::max(viewer_counts.size(), other.viewer_counts.size()));
  for (size_t index = 0; index < other.viewer_counts.size(); ++index)
    viewer_counts[index] += other.viewer_counts[index];
  for (const auto& [range, count] : other.skipped_ranges) skipped_ranges[range] += count;
  rejected_ranges.insert(rejected_ranges.end(), other.rejected_ranges.begin(), other.rejected_ranges.end());
}

void Measurements::check_skipped_ranges() {
  for (const auto& [range, count] : std::exchange(skipped_ranges, {})) {
    uint64_t unit_count = range.end_sequence - range.first_sequence;
    for (const UnitRange& rejected : rejected_ranges) {
      const uint64_t first = std::max(range.first_sequence, rejected.first_sequence);
      const uint64_t end = std::min(range.end_sequence, rejected.end_sequence);
      if (rejected.channel_index == range.channel_index && rejected.source == range.source && first < end)
        unit_count -= end - first;
    }
    violations.add_many(
        Violation::missing_unit, unit_count * count, get_channel_name(range.channel_index),
        "{} units of {} sequence={}..{} were not rejected, but a viewer skipped them after a takeover",
        unit_count, get_source_name(range.source), range.first_sequence, range.end_sequence - 1);
  }
}

}  // namespace tracksplit::bench
