#include "roles/merger/delay_attribution.h"

#include <ranges>

#include "base/core/timing.h"
#include "roles/merger/lease_meter.h"

namespace tracksplit {
namespace {

constexpr size_t max_cause_count = 256;
constexpr size_t max_span_count = 8;
constexpr Duration max_span_interruption = 1s;
/// A baseline rises by one part in this many of the source time.
constexpr int64_t baseline_rise_divisor = 50;
/// Input that is less late cannot be the largest of a late frame's three shares.
constexpr Duration min_input_lateness = late_frame_threshold / 3;
/// The wait of a frame that may become late is attributed from this lateness on.
constexpr Duration min_attributed_wait = late_frame_threshold / 2;

constexpr auto get_wait_time = [](const auto& item) { return item.second.time; };

/// The offset between the two clocks is unknown, so only differences of these values have a meaning.
Duration compute_age(SourceTime timestamp, Instant now) {
  return now.time_since_epoch() - timestamp.time_since_epoch();
}

}  // namespace

void LateFrameTotals::count_frame(DelayCause cause) {
  ++hop_counts_.at(to_integer(cause.hop));
  if (cause_counts_.size() == max_cause_count && !cause_counts_.contains(cause))
    cause_counts_.erase(
        std::ranges::min_element(cause_counts_, {}, [](const auto& item) { return item.second; }));
  ++cause_counts_[cause];
}

Duration DelayAttribution::Baseline::add_sample(Duration delay, SourceTime timestamp) {
  const Duration elapsed = std::max(timestamp - std::exchange(last_timestamp_, timestamp), 0us);
  minimum_ = minimum_ ? std::min(*minimum_ + elapsed / baseline_rise_divisor, delay) : delay;
  return delay - *minimum_;
}

void DelayAttribution::observe_pauses(Duration paused_time, Instant now) {
  const Duration pause = paused_time - std::exchange(paused_time_, paused_time).value_or(paused_time);
  if (pause == 0us) return;
  last_pause_ = pause;
  last_pause_end_time_ = now;
}

void DelayAttribution::observe_unit(const Unit& unit, NodeId ingest, Instant now) {
  if (unit.has_flag(unit_flags::decode_only)) return;
  const Duration lateness =
      input_baselines_[unit.source].add_sample(compute_age(unit.timestamp, now), unit.timestamp);
  if (lateness < min_input_lateness) {
    last_timely_ingest_ = ingest;
  } else {
    late_inputs_.push_back({unit.timestamp, lateness, last_timely_ingest_});
  }

  const Duration frame_interval = state_.get_config().request.rates.video.unit_interval;
  const Duration overdue_time =
      output_baseline_.compute_excess(compute_age(output_time_, now)) - frame_interval;
  if (overdue_time > std::max(min_attributed_wait, total_wait_time_)) update_waits(overdue_time);
}

void DelayAttribution::update_waits(Duration lateness) {
  if (lateness > total_wait_time_) {
    const TrackIndex track = find_blocking_track();
    TrackWait& wait = waits_[track];
    if (wait.processor == NodeId::none) wait.processor = state_.get_lease(track).processor;
    wait.time += lateness - std::exchange(total_wait_time_, lateness);
  }
  while (total_wait_time_ > lateness) {
    const auto longest = std::ranges::max_element(waits_, {}, get_wait_time);
    const Duration time = std::min(longest->second.time, total_wait_time_ - lateness);
    total_wait_time_ -= time;
    longest->second.time -= time;
    if (longest->second.time == 0us) waits_.erase(longest);
  }
}

TrackIndex DelayAttribution::find_blocking_track() const {
  const ChannelConfig& config = state_.get_config();
  const TrackBuffers& buffers = state_.get_buffers();
  const auto get_time = [&](TrackIndex track) { return get_track_times(state_, track).first; };
  TrackIndex track =
      config.request.rates.video.is_present() ? video_track : config.outputs.front().audio_track;
  for (const OutputConfig& output : config.outputs) {
    if (config.request.rates.audio.is_present() && get_time(output.audio_track) < get_time(track))
      track = output.audio_track;
  }
  const auto is_waiting = [&] { return buffers.get_watermark(track) >= buffers.get_input_end(track); };
  while (config.tracks[track].input && is_waiting()) track = *config.tracks[track].input;
  if (const std::optional<TrackIndex> first_lane = config.tracks[track].analyser;
      first_lane && is_waiting()) {
    const auto lanes =
        std::views::iota(int{*first_lane}, *first_lane + config.tracks[*first_lane].get_lane().count);
    track = std::ranges::min(lanes, {}, [&](TrackIndex lane) { return buffers.get_watermark(lane); });
  }
  return track;
}

void DelayAttribution::observe_release(LogIndex index, SourceTime output_time, Instant now) {
  output_time_ = output_time;
  const Duration lateness = output_baseline_.compute_excess(compute_age(output_time, now));
  // The track that the frame has waited for is known only if a unit has arrived meanwhile.
  if (waits_.empty() || lateness < total_wait_time_)
    update_waits(lateness > min_attributed_wait ? lateness : 0us);
  const NodeId processor =
      waits_.empty() ? NodeId::none : std::ranges::max_element(waits_, {}, get_wait_time)->second.processor;
  uncommitted_.push_back({index, output_time, now, processor});
}

DelayAttribution::LateInput DelayAttribution::take_late_input(SourceTime output_time) {
  LateInput latest;
  if (late_inputs_.empty()) return latest;
  for (const LateInput& input : late_inputs_) {
    if (input.timestamp <= output_time + max_skew && input.lateness > latest.lateness) latest = input;
  }
  std::erase_if(late_inputs_, [&](const LateInput& input) { return input.timestamp <= output_time; });
  return latest;
}

void DelayAttribution::observe_commit(LogIndex commit_index, Instant now) {
  for (; !uncommitted_.empty() && uncommitted_.front().index <= commit_index; uncommitted_.pop_front()) {
    const PendingRelease& release = uncommitted_.front();
    const SourceTime time = release.output_time;
    const Duration lateness = output_baseline_.add_sample(compute_age(time, now), time);
    const Duration commit_share = commit_baseline_.add_sample(now - release.time, time);
    const LateInput input = take_late_input(time);
    if (lateness <= late_frame_threshold) continue;

    // A pause of the leader appears in whichever hop it has interrupted.
    const Duration stage_delay = state_.get_config().tracks[video_track].stage.max_latency;
    const bool was_paused =
        last_pause_ >= lateness / 2 && now - last_pause_end_time_ <= lateness + stage_delay;
    const Duration processing_share = lateness - input.lateness - commit_share;
    DelayCause cause{Hop::processing, release.processor};
    if (was_paused) {
      cause = {Hop::leader};
    } else if (input.lateness >= std::max(processing_share, commit_share)) {
      cause = {Hop::input, input.ingest};
    } else if (commit_share >= processing_share) {
      cause = {Hop::commit};
    }
    record_late_frame(cause, lateness, now);
  }
}

void DelayAttribution::record_late_frame(DelayCause cause, Duration lateness, Instant now) {
  totals_.count_frame(cause);
  sample_late_frame(channel_, cause.hop, cause.node, lateness);
  if (recent_spans_.empty() || recent_spans_.back().cause != cause ||
      now - recent_spans_.back().end_time > max_span_interruption) {
    if (recent_spans_.size() == max_span_count) recent_spans_.pop_front();
    recent_spans_.push_back({cause});
  }
  LateSpan& span = recent_spans_.back();
  ++span.frame_count;
  span.max_lateness = std::max(span.max_lateness, lateness);
  span.end_time = now;
}

}  // namespace tracksplit
