#include "roles/merger/lease_meter.h"

namespace tracksplit {

std::pair<SourceTime, SourceTime> get_track_times(const MergeState& state, TrackIndex track) {
  const Source source = state.get_config().tracks[track].source;
  const SourceState& input = state.get_input().sources[source];
  const SourceTime end = input.last_timestamp.value_or(SourceTime()) + input.last_duration;
  const auto& units = state.get_buffers().get_units()[source];
  const Position watermark = state.get_buffers().get_watermark(track);
  return {units.contains(watermark) ? units[watermark].unit.timestamp : end, end};
}

void LeaseMeter::measure_tracks(const LeaseTable& leases, const MergeState& state, Instant now,
                                OutputActivity& activity, std::vector<TrackMove>& moves) {
  const std::vector<Track>& tracks = leases.get_tracks();
  activity.declared_delay = tracks[video_track].get_declared_delay();
  for (const OutputConfig& output : state.get_config().outputs) {
    const Track& track = tracks[output.audio_track];
    activity.declared_delay = std::max(activity.declared_delay, track.get_declared_delay());
    activity.has_bursty_stage |= track.is_bursty() || track.has_bursty_input();
  }

  fallback_counts_.resize(tracks.size());
  for (size_t index = 0; index < tracks.size(); ++index) {
    const Track& track = tracks[index];
    const auto [watermark, end] = get_track_times(state, index);
    activity.excess_lag = std::max(activity.excess_lag, end - watermark - track.get_declared_delay());
    const bool has_fallen_back =
        std::exchange(fallback_counts_[index], track.get_fallback_count()) != track.get_fallback_count();
    if (activity.fallback_reason != FallbackReason::none) continue;
    activity.fallback_track = index;
    activity.fallback_reason =
        has_fallen_back ? track.get_last_fallback_reason() : track.get_fallback_reason();
  }

  for (const LeaseMove& move : leases.get_recent_moves()) {
    if (move.time >= report_time_ && move.time < now)
      moves.push_back({activity.channel, move.track, move.from, move.to, move.reason, now - move.time});
  }
  report_time_ = now;
}

}  // namespace tracksplit
