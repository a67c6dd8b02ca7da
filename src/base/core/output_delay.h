#pragma once

// The constant delay of an output that depends on a sentence stage.

#include <algorithm>

#include "base/core/channel_config.h"

namespace tracksplit {

/// For detecting a failure, and for committing and delivering the successor's results.
inline constexpr Duration output_delay_margin = 2s;

/// Returns the longest max_replay_time of the audio track and those before it; zero without a sentence stage.
inline Duration find_max_replay_time(const ChannelConfig& config, TrackIndex index) {
  Duration replay_time{};
  for (std::optional track = index; track; track = config.tracks[*track].input)
    replay_time = std::max(replay_time, config.tracks[*track].stage.max_replay_time);
  return replay_time;
}

inline size_t count_delayed_outputs(const ChannelConfig& config) {
  return std::ranges::count_if(config.outputs, [&](const OutputConfig& output) {
    return find_max_replay_time(config, output.audio_track) > 0us;
  });
}

/// `latency` is the sum that the output's audio stages declare.
inline Duration compute_sentence_delay(Duration latency, Duration max_replay_time) {
  return max_replay_time == 0us ? 0us : latency + max_replay_time + output_delay_margin;
}

/// Returns what the output adds to the channel's playout delay.
inline Duration compute_output_delay(const ChannelConfig& config, const OutputConfig& output) {
  Duration latency{};
  for (std::optional track = output.audio_track; track; track = config.tracks[*track].input)
    latency += config.tracks[*track].stage.max_latency;
  const Duration delay = compute_sentence_delay(latency, find_max_replay_time(config, output.audio_track));
  return std::max(delay - config.request.playout_delay, 0us);
}

inline Duration compute_max_output_delay(const ChannelConfig& config) {
  Duration delay{};
  for (const OutputConfig& output : config.outputs)
    delay = std::max(delay, compute_output_delay(config, output));
  return delay;
}

/// Returns how long after its arrival the last viewers get a unit by design.
inline Duration compute_max_viewer_delay(const ChannelConfig& config) {
  return config.request.playout_delay + compute_max_output_delay(config);
}

}  // namespace tracksplit
