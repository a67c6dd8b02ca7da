#include "roles/merger/frame_retention.h"

namespace tracksplit {
namespace {

/// Above the groups of pictures of ordinary video.
constexpr Duration min_repeat_interval = 15s;
constexpr Duration check_interval = 1s;
/// Of a unit's or a decision's log entry.
constexpr uint64_t entry_overhead = 64;

/// Estimates what the audio and its results add to the log in `duration`.
uint64_t estimate_audio_size(const ChannelConfig& config, Duration duration) {
  const SourceRate& rate = config.request.rates.audio;
  if (!rate.is_present()) return 0;
  const uint64_t copy_count = 1 + std::ranges::count(config.tracks, Source::audio, &TrackConfig::source);
  return copy_count *
         (uint64_t{rate.kbps} * (duration / 1ms) / 8 + entry_overhead * (duration / rate.unit_interval));
}

}  // namespace

std::vector<RetainedFrameRecord> FrameRetention::take_due_records(const MergeState& state) {
  const auto& frames = state.get_buffers().get_units().video;
  const SourceTime output_time = state.get_outputs().slowest_time;
  if (output_time < check_time_ + check_interval) return {};
  check_time_ = output_time;
  if (frames.empty() || frames.get_first() >= state.get_outputs().slowest_positions.video) return {};
  const Duration age = output_time - std::max(frames.front().unit.timestamp, repeat_time_);
  if (age < min_repeat_interval || state.get_input().is_ended) return {};

  std::vector<RetainedFrameRecord> records = state.list_retained_frames();
  uint64_t size = 0;
  for (const RetainedFrameRecord& record : records) {
    size += entry_overhead + record.frame.unit.payload.size();
    for (const DecisionRecord& decision : record.decisions)
      size += decision.track == video_track ? decision.payload.size() : 0;
    for (const ReferenceResult& reference : record.reference_frames) size += reference.payload.size();
  }
  // The repetition adds at most half as much to the log as it lets expire.
  if (2 * size > estimate_audio_size(state.get_config(), std::min<Duration>(age, 24h))) return {};
  repeat_time_ = output_time;
  return records;
}

}  // namespace tracksplit
