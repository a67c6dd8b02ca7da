// How a Track judges its leases and its deadlines. Nothing here changes state.

#include "channel/lease/track.h"

namespace tracksplit {

Duration Track::get_hedge_margin() const {
  // Only video without a duplicate gets the short margin. Other tracks can wait longer: audio is usually
  // ahead of the video, a duplicate has its results ready, and a needless hedge of a lane costs much of a
  // core.
  const Duration jitter = holder_->get_processor().jitter;
  const bool is_urgent = is_renderer() && (!has_duplicate() || !holder_->get_processor().is_responsive());
  return is_urgent ? context_.timing.get_hedge_margin(jitter)
                   : context_.timing.links.get_suspicion_timeout(jitter);
}

Duration Track::get_result_interval() const {
  return context_.state.get_config().request.rates[source_].unit_interval * lane_.count;
}

Instant Track::get_late_time(const Lease& lease, Instant now) const {
  const std::optional<Instant> send_time = lease.find_oldest_send_time();
  if (!send_time) return Instant::max();
  Duration threshold = latency_.get_outlier_threshold();
  // A duplicate takes over only with its own result, which shows that the delay was not the stage's.
  if (has_duplicate())
    threshold =
        lease.get_processor().is_responsive() ? latency_.get_peak_latency() : latency_.get_recent_latency();
  // The processor has answered later units of other tracks on time, so this is a burst of the stage, which
  // would repeat on another processor.
  if (&lease == holder_.get() && !has_duplicate() && lease.get_processor().timely_send_time > *send_time)
    threshold =
        std::max(threshold, std::min(config_.stage.max_latency, threshold + LeaseTiming::max_replay_time));
  // A stage that looks ahead holds its last results back while the publisher stalls.
  const Duration unit_interval = context_.state.get_config().request.rates[source_].unit_interval;
  if (now - lease.get_last_send_time() > 2 * unit_interval) {
    threshold = std::max(threshold, config_.stage.max_latency);
  }
  // A lease that works through a backlog is not late as long as it delivers, which on one core it can do only
  // once per cpu_per_unit.
  const Duration progress_interval =
      config_.lane
          ? get_result_interval()
          : std::max(context_.timing.get_hedge_margin(), std::min(config_.stage.cpu_per_unit, unit_interval));
  return std::max(*send_time + threshold, lease.get_last_progress_time() + progress_interval) +
         get_hedge_margin();
}

Instant Track::get_hedge_time() const {
  if (state_ != TrackState::serving) return Instant::max();
  return std::max(
      {get_late_time(*holder_, holder_->get_last_send_time()), next_hedge_time_, catch_up_end_time_});
}

bool Track::is_lagging(const Lease& lease, Instant now) const {
  // Nothing waits for a warm-up, and a long group of pictures takes seconds to decode.
  const Duration timeout = lease.get_phase() == Lease::Phase::warming ? LeaseTiming::max_retry_delay / 2
                                                                      : context_.timing.get_lag_timeout();
  // Each failed attempt gives the next one more time, so that even a very long replay completes.
  return lease.is_lagging(config_.stage.max_latency + timeout +
                              (&lease == holder_.get() ? 0us : retry_delay_ + config_.stage.max_replay_time),
                          now);
}

bool Track::is_connecting(const ProcessorView& processor, Instant now) const {
  return processor.health == ProcessorHealth::disconnected &&
         now - processor.dial_time < context_.timing.links.silence_timeout;
}

Track::Symptom Track::diagnose_holder(Instant now) const {
  const ProcessorView& processor = holder_->get_processor();
  if (!processor.is_up()) return is_connecting(processor, now) ? Symptom::none : Symptom::silent;
  if (is_lagging(*holder_, now)) return Symptom::lagging;
  // A lane that only falls behind is moved if possible: a hedge doubles its work, in a pool that may be full.
  const bool is_late = now >= get_late_time(*holder_, now) ||
                       (!is_movable_lane() && deficit_.get_duration() > get_hedge_margin());
  if (processor.is_responsive()) return is_late ? Symptom::late : Symptom::none;
  return is_late || (holder_->find_oldest_send_time() && !has_duplicate()) ? Symptom::suspected
                                                                           : Symptom::none;
}

std::optional<Position> Track::find_holder_input_end(Instant now) const {
  // The holder's last frame may be answered only after this many more, which must be of other lanes.
  constexpr uint8_t max_reorder_depth = 3;
  if (state_ != TrackState::moving || lane_.count <= max_reorder_depth || !is_movable_lane() ||
      candidate_->get_reservation() != Reservation::optional_move ||
      candidate_->get_phase() != Lease::Phase::processing ||
      get_watermark() > candidate_->get_first_position() || now >= get_late_time(*candidate_, now)) {
    return std::nullopt;
  }
  return candidate_->get_first_position();
}

bool Track::is_holder_on_time(Instant now) const {
  return diagnose_holder(now) == Symptom::none && now - holder_->find_oldest_send_time().value_or(now) <
                                                      latency_.get_outlier_threshold() + get_hedge_margin();
}

Duration Track::compute_first_result_timeout() const {
  return 2 * startup_time_.value_or(LeaseTiming::max_stall) + latency_.get_stage_threshold() +
         context_.timing.get_lag_timeout();
}

Instant Track::get_fallback_time(Instant now) const {
  const Position watermark = get_watermark();
  const Instant admission_time = get_admission_time(watermark);
  const Instant stall_deadline = admission_time + schedule_.get_stall_deadline();
  if (!holder_) {
    // Once units fall back, the output stalls only for the first result of a stage that has started.
    bool is_awaited = fallback_reason_ == FallbackReason::none;
    if (candidate_) {
      const Position first_position = candidate_->get_first_position();
      is_awaited = is_last_decision_fallback_
                       ? candidate_->is_ready() && watermark == first_position
                       : watermark >= first_position && !candidate_->is_starting_until(stall_deadline);
    }
    return is_awaited ? stall_deadline : admission_time + schedule_.get_passthrough_delay();
  }
  // The output has stalled under the previous leader already, and that leader's hedge is still starting.
  if (state_ == TrackState::hedging && holder_->get_processor().health == ProcessorHealth::silent &&
      candidate_->get_epoch().term != context_.last_epoch.term &&
      candidate_->is_starting_until(stall_deadline))
    return std::min(stall_deadline, admission_time + schedule_.get_passthrough_delay());
  if (now < stall_deadline || !holder_->get_processor().is_up()) return stall_deadline;

  // A stall is attributed to the stage, not to the processor, if its length is usual for the track or if the
  // hedge on a second processor stalls too. Only a bursty stage may stall its outputs beyond max_stall.
  const Duration threshold = latency_.get_outlier_threshold();
  const Duration usual_latency = latency_.get_stage_threshold() + get_hedge_margin();
  // The holder of a lane gets the frames of a failed move late, so their send time understates the stall.
  const Instant start_time = config_.lane ? admission_time : holder_->find_oldest_send_time().value_or(now);
  // One late heartbeat must not discard the seconds of work that a bursty stage holds.
  const bool is_usual = is_bursty() ? now - start_time <= usual_latency
                                    : (!config_.lane || latency_.is_measured()) &&
                                          holder_->get_processor().is_responsive() &&
                                          now - start_time <= std::min(usual_latency, LeaseTiming::max_stall);
  // The time in which a candidate's stage was still starting does not count.
  const bool is_reproduced = is_bursty() && state_ == TrackState::hedging &&
                             candidate_->get_processor().is_up() &&
                             (candidate_->is_ready() || !is_slow_to_start_) &&
                             now - std::max(candidate_->find_oldest_send_time().value_or(now),
                                            candidate_->get_last_progress_time()) >
                                 threshold;
  return is_usual || is_reproduced ? admission_time + schedule_.get_deadline() : stall_deadline;
}

Position Track::choose_first_position(Instant now) const {
  const Position end = buffers_.get_input_end(index_);
  const Duration latency = has_sentences()
                               ? config_.stage.max_replay_time
                               : std::min(latency_.get_stage_latency(), schedule_.get_current_delay());
  const Instant min_admission_time = now + latency - schedule_.get_stall_deadline();
  Position position = get_watermark();
  if (position >= end ||
      (!is_last_decision_fallback_ && get_admission_time(position) >= min_admission_time)) {
    return position;
  }
  // Some units fall back anyway, so the lease gets a safe lead.
  const Duration lead = context_.timing.get_failover_budget() / 2;
  while (position < end && get_admission_time(position) < min_admission_time + lead) position += lane_.count;
  return position;
}

}  // namespace tracksplit
