#include "channel/lease/fallback_schedule.h"

#include "base/core/output_delay.h"

namespace tracksplit {

static_assert(LeaseTiming::max_stall + max_stage_depth * LeaseTiming::downstream_margin <
              output_delay_margin);

Duration compute_caption_deadline(const ChannelConfig& config, const OutputConfig& output) {
  constexpr Duration delivery_time = 300ms;
  return config.request.playout_delay + compute_output_delay(config, output) - delivery_time;
}

bool should_wait_for_captions(const ChannelConfig& config, const OutputConfig& output) {
  bool is_bursty = false;
  for (std::optional track = output.audio_track; track; track = config.tracks[*track].input)
    is_bursty |= is_bursty_stage(config.tracks[*track]);
  if (!is_bursty || !output.caption_track) return false;
  const LeaseTiming timing;
  return FallbackSchedule(config, *output.caption_track, timing).get_declared_delay() +
             LeaseTiming::max_replay_time <=
         compute_caption_deadline(config, output);
}

FallbackSchedule::FallbackSchedule(const ChannelConfig& config, TrackIndex index, const LeaseTiming& timing)
    : timing_(timing),
      playout_delay_(config.request.playout_delay),
      can_stall_output_(config.tracks[index].source == Source::video) {
  const auto upstream = can_stall_output_ ? &TrackConfig::analyser : &TrackConfig::input;
  for (std::optional track = index; track; track = config.tracks[*track].*upstream) {
    declared_delay_ += config.tracks[*track].stage.max_latency;
    if (track != index) upstream_margin_ += LeaseTiming::downstream_margin;
  }
  const Duration replay_time = find_max_replay_time(config, index);
  is_output_delayed_ = replay_time > 0us;
  declared_delay_ += replay_time;
  current_delay_ = declared_delay_;
  for (const OutputConfig& output : config.outputs) {
    for (std::optional track = output.audio_track; track; track = config.tracks[*track].input) {
      can_stall_output_ |= track == index;
    }
  }
  if (can_stall_output_) return;
  for (const OutputConfig& output : config.outputs) {
    if (!output.waits_for_captions) continue;
    Duration deadline = compute_caption_deadline(config, output);
    for (std::optional track = output.caption_track; track; track = config.tracks[*track].input) {
      if (track == index) max_deadline_ = std::min(max_deadline_, deadline);
      deadline -= LeaseTiming::downstream_margin;
    }
  }
}

Duration FallbackSchedule::get_stall_deadline() const {
  if (!can_stall_output_ || is_output_delayed_) return get_deadline();
  const Duration visible_delay = std::max(current_delay_, playout_delay_);
  return std::min(get_deadline(),
                  std::max(visible_delay + max_stall_ + upstream_margin_, min_stall_deadline_));
}

}  // namespace tracksplit
