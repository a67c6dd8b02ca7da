#include "bench/track_monitor.h"

#include "bench/stream_checker.h"

namespace tracksplit::bench {
namespace {

/// A track is interrupted by a fallback, or by a frame that arrives this much later than in the ideal system.
constexpr Duration min_interruption = 50ms;
constexpr std::array all_stages{Stage::video, Stage::denoise, Stage::translate, Stage::captions};

/// Returns the units of `bundle` that show the outcome of `stage`.
std::span<const OutputUnit> get_stage_units(const Bundle& bundle, Stage stage) {
  if (stage == Stage::captions) return bundle.audio.captions;
  if (stage != Stage::video) return bundle.audio.packets;
  return std::span(bundle.video.frames).last(bundle.video.frames.empty() ? 0 : 1);
}

Epoch get_epoch(const OutputUnit& unit, Stage stage) {
  // The original output ends with `denoise`.
  const bool is_original = stage == Stage::translate && unit.epochs.size() == 1;
  return get_stage_epoch(unit, stage == Stage::video || stage == Stage::denoise || is_original ? 0 : 1);
}

}  // namespace

void TrackMonitor::handle_fault(const std::shared_ptr<const FaultNotice>& notice) {
  const auto impact = notice->channels.find(channel_.get_index());
  if (!notice->is_start || impact == notice->channels.end()) return;
  for (const Stage stage : all_stages) {
    const auto track = impact->second.held_tracks.find(channel_.get_track_name(stage, language_index_));
    if (track != impact->second.held_tracks.end()) recoveries_.push_back({notice, stage, track->second});
  }
}

void TrackMonitor::count_units(const Bundle& bundle, Duration now) {
  for (const Stage stage : all_stages) {
    Track& track = tracks_[to_integer(stage)];
    for (const OutputUnit& unit : get_stage_units(bundle, stage)) {
      ++track.unit_count;
      if (get_epoch(unit, stage) != Epoch{}) {
        track.raw_since.reset();
      } else if (++track.fallback_count; !track.raw_since) {
        track.raw_since = now;
      }
      // A packet shows two stages but is one unit.
      if (stage == Stage::denoise) continue;
      ++recorder_.measurements.verified_unit_count;
      if (unit.unit.has_flag(unit_flags::fallback))
        recorder_.record_fallback(now, meter_.is_bystander(now, stage));
    }
  }
}

void TrackMonitor::handle_bundle(const Bundle& bundle, std::optional<Duration> added_delay, Duration now) {
  count_units(bundle, now);
  last_bundle_time_ = now;
  for (auto recovery = recoveries_.begin(); recovery != recoveries_.end();) {
    if (advance_recovery(*recovery, bundle, added_delay)) {
      record_recovery(*recovery, now);
      recovery = recoveries_.erase(recovery);
    } else {
      ++recovery;
    }
  }
}

bool TrackMonitor::advance_recovery(PendingRecovery& recovery, const Bundle& bundle,
                                    std::optional<Duration> added_delay) const {
  const bool is_captions = recovery.stage == Stage::captions;
  if (!is_captions && added_delay > min_interruption) recovery.is_interrupted = true;
  for (const OutputUnit& output : get_stage_units(bundle, recovery.stage)) {
    const Epoch epoch = get_epoch(output, recovery.stage);
    const auto& packets = bundle.audio.packets;
    const bool is_late_caption = is_captions && !packets.empty() &&
                                 output.unit.timestamp + min_interruption < packets.front().unit.timestamp;
    if (epoch == Epoch{} || is_late_caption) recovery.is_interrupted = true;
    if (epoch == Epoch{}) continue;
    if (epoch > recovery.held_epoch || channel_.get_due_time(output.unit.source, output.unit.sequence) >
                                           recovery.notice->applied_time.load()) {
      return true;
    }
  }
  return false;
}

void TrackMonitor::record_recovery(const PendingRecovery& recovery, Duration now) {
  // A delayed output shows the next lease's results only after its delay.
  const Duration start = std::min(recovery.notice->time + channel_.get_sentence_delay(language_index_),
                                  std::max(now, recovery.notice->time));
  raise_maximum(recorder_.measurements.faults[recovery.notice->fault_index].recovery,
                recovery.is_interrupted ? now - start - channel_.get_downtime(start, now) : 0us);
}

void TrackMonitor::close(Duration now) {
  const Duration end = std::min(now, channel_.get_last_send_time());
  const bool is_stalled = last_bundle_time_ && *last_bundle_time_ + max_resume_time < end;
  for (PendingRecovery& recovery : recoveries_) {
    recovery.is_interrupted = recovery.is_interrupted || is_stalled;
    record_recovery(recovery, std::max(end, last_bundle_time_.value_or(end)));
  }
  for (const Stage stage : all_stages) {
    const Track& track = tracks_[to_integer(stage)];
    if (track.unit_count == 0) continue;
    raise_maximum(recorder_.measurements.worst_track_fallback_ratio,
                  static_cast<double>(track.fallback_count) / track.unit_count);
    const Source pool = stage == Stage::video ? Source::video : Source::audio;
    if (track.raw_since && *track.raw_since + max_resume_time < end &&
        recorder_.cluster.has_capacity(pool, end - max_resume_time, end)) {
      recorder_.measurements.violations.add(Violation::late_resume, meter_.get_subject(),
                                            "track={} is raw from {} ms to the end although capacity exists",
                                            channel_.get_track_name(stage, language_index_),
                                            *track.raw_since / 1ms);
    }
  }
}

}  // namespace tracksplit::bench
