#include "bench/recorder.h"

namespace tracksplit::bench {
namespace {

/// A lost quorum costs more than this. The histograms of all channels would make a record too large.
constexpr Duration min_stall_delay = 400ms;

/// Runs after the load, because a viewer may learn of a forced end before the publisher does.
void check_end_time(const ClusterState& cluster, const ChannelModel& channel, Duration end_time,
                    ViolationLog& violations) {
  const Duration margin = std::max(max_resume_time / 2, channel.get_group().audio_packet_duration);
  const Duration last_send_time = cluster.get_last_send_time(channel);
  if (end_time + margin >= last_send_time) return;
  violations.add(Violation::premature_end, channel.get_name(),
                 "a viewer got WatchEnded at {} ms, but the publisher sent until {} ms", end_time / 1ms,
                 last_send_time / 1ms);
}

}  // namespace

Recorder::Recorder(const RunPlan& run_plan, ClusterState& cluster_state, HistoryTable& history_table,
                   Timeline* timeline)
    : plan(run_plan), cluster(cluster_state), histories(history_table), timeline_(timeline) {
  measurements.faults.resize(plan.faults.size());
}

Recorder::ChannelState& Recorder::get_channel_state(const ChannelModel& channel) {
  ChannelState& state = channel_states_[channel.get_index()];
  state.outputs.resize(channel.get_group().languages.size());
  return state;
}

void Recorder::handle_fault(const FaultNotice& notice) {
  bystander_window_end_ = std::max(bystander_window_end_, notice.time + bystander_window);
  for (const auto& [channel_index, impact] : notice.channels) {
    const ChannelModel& channel = plan.channels[channel_index];
    ChannelState& state = get_channel_state(channel);
    for (size_t language = 0; language < state.outputs.size(); ++language) {
      const auto is_held = [&, &tracks = impact.held_tracks](Stage stage) {
        return tracks.contains(channel.get_track_name(stage, language));
      };
      if (impact.affects_all_outputs || is_held(Stage::video) || is_held(Stage::denoise) ||
          is_held(Stage::translate)) {
        state.outputs[language].affected_until = bystander_window_end_;
      }
      if (is_held(Stage::captions)) state.outputs[language].captions_affected_until = bystander_window_end_;
    }
  }
}

void Recorder::record_frame(ChannelState& channel, Duration now, Duration delay, Duration added_delay,
                            bool is_bystander) {
  if (timeline_ != nullptr) {
    const int64_t interval_index = now / Timeline::interval;
    if (timeline_samples_ && timeline_samples_->interval_index != interval_index) flush_timeline();
    if (!timeline_samples_) timeline_samples_ = {.interval_index = interval_index};
    timeline_samples_->delay.add(delay);
    timeline_samples_->added_delay.add(added_delay);
  }
  if (now < plan.scenario.warmup) return;
  measurements.delay.add(delay);
  channel.added_delay.add(added_delay);
  if (is_bystander) {
    measurements.bystander_delay.add(delay);
    measurements.bystander_added_delay.add(added_delay);
  }
}

void Recorder::record_gap(Duration start, Duration end, Duration gap) {
  raise_maximum(measurements.output_gap, gap);
  // A gap begins just before its fault and may outlast the start of the next one.
  const Duration time = start + std::min<Duration>((end - start) / 2, 1s);
  plan.visit_faults_at(time,
                       [&](size_t index) { raise_maximum(measurements.faults[index].output_gap, gap); });
}

void Recorder::record_fallback(Duration now, bool is_bystander) {
  ++measurements.fallback_count;
  if (is_bystander) ++measurements.bystander_fallback_count;
  plan.visit_faults_at(now, [&](size_t index) { ++measurements.faults[index].fallback_count; });
}

void Recorder::flush_timeline() {
  if (timeline_samples_) timeline_->add_samples(*timeline_samples_);
  timeline_samples_.reset();
}

Measurements merge_recorders(const std::vector<const Recorder*>& recorders) {
  Measurements merged;
  std::map<uint32_t, Histogram> added_delays;
  for (const Recorder* recorder : recorders) {
    merged.merge(recorder->measurements);
    for (const auto& [index, state] : recorder->get_channel_states()) {
      added_delays[index].merge(state.added_delay);
      check_end_time(recorder->cluster, recorder->plan.channels[index], state.first_end_time,
                     merged.violations);
    }
  }
  for (const auto& [index, histogram] : added_delays) {
    merged.added_delay.merge(histogram);
    if (histogram.maximum >= min_stall_delay) merged.stalled_channel_delays[index] = histogram;
    raise_maximum(merged.worst_channel_added_delay, histogram.get_percentile(0.99));
  }
  return merged;
}

}  // namespace tracksplit::bench
