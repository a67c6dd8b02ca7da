#include "channel/lease/fallback_schedule.h"

#include "base/core/output_delay.h"

namespace tracksplit {

static_assert(LeaseTiming::max_stall + max_stage_depth * LeaseTiming::downstream_margin <
              output_delay_margin);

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
}

Duration FallbackSchedule::get_stall_deadline() const {
  if (!can_stall_output_ || is_output_delayed_) return get_deadline();
  const Duration visible_delay = std::max(current_delay_, playout_delay_);
  return std::min(get_deadline(),
                  std::max(visible_delay + max_stall_ + upstream_margin_, min_stall_deadline_));
}

}  // namespace tracksplit
