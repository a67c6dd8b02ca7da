// The records that a Track logs: decisions and grants. Checking and granting an epoch in this one place
// leaves no window for a stale result.

#include "base/core/checksum.h"
#include "channel/lease/track.h"

namespace tracksplit {
namespace {

/// A lease must deliver for a while before the next failure counts as a first one again.
constexpr Duration retry_credit_per_result = 10ms;

}  // namespace

Lease* Track::find_lease(NodeId processor, const LeaseKey& key) const {
  for (Lease* lease : {holder_.get(), candidate_.get()}) {
    if (lease != nullptr && lease->get_epoch() == key.epoch && lease->get_node() == processor) return lease;
  }
  return nullptr;
}

void Track::handle_message(NodeId processor, WorkResult message, Instant now) {
  Lease* lease = find_lease(processor, message.lease);
  if (lease == nullptr) {
    ++context_.counters.fenced_result_count;
    return;
  }
  // The link's state is copied only at the next tick.
  ProcessorView& view = lease->get_processor();
  if (view.health == ProcessorHealth::suspected && view.receives_input)
    view.health = ProcessorHealth::responsive;
  const bool lacks_keyframe = is_renderer() && lease->get_epoch().term == context_.last_epoch.term &&
                              message.position == lease->get_first_position() &&
                              (message.flags & unit_flags::keyframe) == 0;
  const bool shows_withheld_picture =
      lease->is_withheld(message.position) && (message.flags & unit_flags::repeated) == 0;
  if (lacks_keyframe || shows_withheld_picture ||
      message.payload.size() > (config_.lane ? max_annotation_size : max_payload_size) ||
      compute_checksum(message.payload) != message.checksum) {
    return handle_message(processor,
                          LeaseRefused{message.lease, true, "the stage returned an invalid result"}, now);
  }
  const std::optional<Duration> latency = lease->store_result(std::move(message), now);
  mark_parameters_proven(*lease);
  if (latency && lease == holder_.get()) holder_latency_ = *latency;
  if (latency && latency_.is_measured() && *latency <= latency_.get_stage_threshold())
    view.timely_send_time = std::max(view.timely_send_time, now - *latency);
  // The outliers of a failing holder must not become its norm.
  const bool is_failing = state_ == TrackState::hedging && latency > config_.stage.max_latency;
  if (latency && lease == holder_.get() && !is_failing) latency_.add_sample(*latency, now);
  if (config_.lane && latency && lease == holder_.get()) {
    const Duration interval = get_result_interval();
    deficit_.add_result(*latency - config_.stage.max_latency, interval, now);
    // A lane's declared latency includes one interval of waiting.
    queue_.add_result(*latency - (config_.stage.max_latency - interval),
                      std::max(interval / 4, context_.timing.get_hedge_margin(lease->get_processor().jitter)),
                      interval);
  }
  decide_results(now);
}

void Track::decide_results(Instant now) {
  while (true) {
    const Position watermark = get_watermark();
    if (is_at_cutover(now)) {
      if (find_candidate_start() == watermark && may_grant_candidate()) {
        grant_candidate(watermark, now);
      } else if (is_candidate_awaited(now)) {
        return;
      }
    }
    DecisionRecord* result = holder_ ? holder_->find_result(watermark) : nullptr;
    if (result == nullptr) {
      const bool needs_holder =
          state_ == TrackState::starting || (state_ == TrackState::hedging && !is_holder_on_time(now));
      const std::optional<Position> start = needs_holder ? find_candidate_start() : std::nullopt;
      if (!start || !may_grant_candidate()) return;
      grant_candidate(*start, now);
      continue;
    }
    is_sentence_open_ = (result->flags & unit_flags::continued) != 0;
    context_.effects.records.emplace_back(std::move(*result));
    decided_end_ = watermark + lane_.count;
    holder_->drop_results_before(decided_end_);
    schedule_.set_current_delay(now - get_admission_time(watermark));
    fallback_reason_ = FallbackReason::none;
    is_last_decision_fallback_ = false;
    retry_delay_ -= std::min(retry_delay_, retry_credit_per_result);
  }
}

void Track::limit_assumed_delay(Instant now) {
  const Position watermark = get_watermark();
  if (source_ != Source::video || watermark >= buffers_.get_input_end(index_) ||
      now - get_admission_time(watermark) < LeaseTiming::max_stall)
    return;
  for (const Lease* lease : {holder_.get(), candidate_.get()}) {
    if (lease != nullptr && (lease->get_processor().is_up() || is_connecting(lease->get_processor(), now)))
      return;
  }
  schedule_.set_inherited_delay(0us, LeaseTiming::max_stall);
}

void Track::decide_fallbacks(Instant now) {
  if (is_inherited_ && !schedule_.is_measured()) limit_assumed_delay(now);
  while (get_watermark() < buffers_.get_input_end(index_) && now >= get_fallback_time(now)) {
    if (holder_) {
      ProcessorPlacement::penalize_processor(holder_->get_processor(), now);
      if (holder_->get_processor().is_responsive()) first_result_timeout_ = compute_first_result_timeout();
      if (!candidate_) delay_next_offer(now);
      end_holder("deadline missed", now);
      continue;
    }
    if (fallback_reason_ == FallbackReason::none) {
      fallback_reason_ =
          candidate_ || retry_delay_ > 0us ? FallbackReason::deadline : FallbackReason::no_processor;
    }
    const Position watermark = get_watermark();
    log_fallback(fallback_reason_);
    if (candidate_ && candidate_->is_ready() && watermark >= candidate_->get_first_position()) {
      schedule_.extend_passthrough_delay(get_result_interval());
    }
    decide_results(now);
  }
}

void Track::skip_units_before(SourceTime end_time, Instant now) {
  const auto is_skipped = [&] {
    return get_watermark() < buffers_.get_input_end(index_) &&
           buffers_.get_units()[source_][get_watermark()].unit.timestamp < end_time;
  };
  if (!is_skipped()) return;
  if (holder_) std::exchange(holder_, nullptr)->send_end<ReleaseLease>();
  end_candidate();
  // They do not count as this track's fallback, because viewers have received them processed.
  for (; is_skipped(); decided_end_ = get_watermark() + lane_.count) {
    context_.effects.records.emplace_back(DecisionRecord{
        .track = index_, .fallback_reason = FallbackReason::deadline, .position = get_watermark()});
  }
  is_sentence_open_ = false;
  next_offer_time_ = now;
}

void Track::log_fallback(FallbackReason reason) {
  const Position watermark = get_watermark();
  context_.effects.records.emplace_back(
      DecisionRecord{.track = index_, .fallback_reason = reason, .position = watermark});
  decided_end_ = watermark + lane_.count;
  is_last_decision_fallback_ = true;
  is_sentence_open_ = false;
  schedule_.set_min_stall_deadline(0us);
  last_fallback_reason_ = reason;
  ++fallback_count_;
  ++context_.counters.fallback_count;
}

bool Track::is_at_cutover(Instant now) const {
  if (state_ != TrackState::moving && state_ != TrackState::hedging) return false;
  const Position watermark = get_watermark();
  if (candidate_->get_phase() != Lease::Phase::processing || watermark < candidate_->get_first_position() ||
      watermark >= buffers_.get_input_end(index_)) {
    return false;
  }
  if (state_ == TrackState::hedging) {
    return is_renderer() && watermark == candidate_->get_first_position() && !is_holder_on_time(now);
  }
  // A processor that hears nothing still returns the results of its earlier input, for its stage's latency.
  if (!candidate_->get_processor().is_responsive()) return false;
  if (has_sentences()) return watermark == candidate_->get_first_position();
  return !is_renderer() || watermark == candidate_->get_first_position() ||
         buffers_.get_units().video[watermark].unit.has_flag(unit_flags::keyframe);
}

bool Track::is_candidate_passed() const {
  return (is_renderer() || has_sentences()) && !has_duplicate() &&
         candidate_->get_phase() == Lease::Phase::processing &&
         candidate_->get_first_position() < get_watermark();
}

bool Track::is_candidate_awaited(Instant now) const {
  if (candidate_->find_result(get_watermark()) != nullptr || now >= get_fallback_time(now)) return false;
  if (state_ == TrackState::moving && !has_sentences()) {
    const Duration age = now - candidate_->find_oldest_send_time().value_or(now);
    // A candidate that stays slower than the holder can take over only if the output waits once.
    if (candidate_->get_reservation() != Reservation::optional_move && candidate_->has_steady_latency(now) &&
        age <= config_.stage.max_latency &&
        now - candidate_->get_last_progress_time() < get_result_interval() + LeaseTiming::max_cutover_delay) {
      return true;
    }
    // A healthy holder is not held back for one that is still starting or catching up.
    if (age > holder_latency_ + LeaseTiming::max_cutover_delay) return false;
  }
  const Duration replay_time =
      state_ == TrackState::hedging ? LeaseTiming::max_replay_time : config_.stage.max_replay_time;
  return now - replay_time < get_late_time(*candidate_, now);
}

std::optional<Position> Track::find_candidate_start() {
  const Position watermark = get_watermark();
  if (has_sentences() && holder_ && is_candidate_passed()) return std::nullopt;
  if (!is_renderer()) {
    candidate_->drop_results_before(watermark);
    return candidate_->find_result(watermark) != nullptr ? std::optional(watermark) : std::nullopt;
  }
  // A reference frame takes its timestamp from its source unit, which is buffered from this keyframe on.
  candidate_->drop_results_before(buffers_.find_decode_start(source_, watermark));
  const std::optional<Position> keyframe = candidate_->find_keyframe(watermark);
  // Every viewer receives the reference frames at once, which is worthwhile only to use a duplicate.
  return keyframe == watermark || has_duplicate() ? keyframe : std::nullopt;
}

void Track::log_candidate() {
  CandidateRecord record{.track = index_};
  if (candidate_ && candidate_->is_accepted() && (is_slow_to_start_ || !candidate_->is_ready()) &&
      candidate_->get_phase() != Lease::Phase::warming) {
    record = {index_, candidate_->get_epoch(), candidate_->get_node()};
    if (candidate_->get_phase() == Lease::Phase::processing)
      record.first_position = candidate_->get_first_position();
  }
  const CandidateRecord& logged = context_.state.get_lease(index_).candidate;
  if (record.epoch != logged.epoch || record.first_position != logged.first_position) {
    context_.effects.records.emplace_back(record);
  }
}

void Track::grant_candidate(Position start, Instant now) {
  LeaseTotals& counters = context_.counters;
  const NodeId previous_node = std::exchange(last_node_, candidate_->get_node());
  if (state_ == TrackState::moving) {
    ++counters.planned_move_count;
    queue_.add_move(now);
    last_lease_end_ = holder_->get_processor().is_draining() ? "drain" : "imbalance";
    if (has_outdated_parameters(*holder_)) last_lease_end_ = "new parameters";
  } else if (previous_node != NodeId::none) {
    ++counters.failover_count;
    if (has_duplicate()) ++counters.duplicate_failover_count;
  }
  if (state_ == TrackState::hedging) {
    const bool is_slow = holder_->get_processor().is_responsive();
    last_lease_end_ = is_slow ? "processor slow" : "processor silent";
    if (is_slow) {
      ++counters.stall_count;
      catch_up_end_time_ = now + LeaseTiming::speculation_interval;
      ProcessorPlacement::penalize_processor(holder_->get_processor(), now);
    }
  }
  if (previous_node != NodeId::none && previous_node != candidate_->get_node()) {
    constexpr size_t max_recent_move_count = 16;
    if (context_.recent_moves.size() == max_recent_move_count) context_.recent_moves.pop_front();
    // Such a lease may have ended long ago, so the move must not look like a new failure.
    const bool ends_fallback = !holder_ && is_last_decision_fallback_;
    context_.recent_moves.push_back(
        {index_, previous_node, candidate_->get_node(),
         ends_fallback ? "end of a fallback; earlier: " + last_lease_end_ : last_lease_end_, now});
  }

  // One fallback marks lost words: the rest of the old lease's sentence, or those that a candidate which
  // started earlier has put before the watermark.
  if (is_sentence_open_ || (has_sentences() && is_candidate_passed() && !is_last_decision_fallback_)) {
    log_fallback(FallbackReason::deadline);
    start = get_watermark();
  }
  GrantRecord grant{index_, candidate_->get_epoch(), candidate_->get_node(), get_watermark()};
  for (Position position = start; position < grant.first_position; ++position) {
    DecisionRecord& result = *candidate_->find_result(position);
    grant.reference_frames.push_back({result.flags, result.checksum, std::move(result.payload)});
  }
  context_.effects.records.emplace_back(std::move(grant));
  if (has_duplicate() || candidate_->get_reservation() == Reservation::optional_move)
    candidate_->reserve_capacity(Reservation::failover, 0, config_.cost_microcores);
  // The results that the old epoch still holds go with it.
  if (holder_) holder_->send_end<ReleaseLease>();
  holder_ = std::move(candidate_);
  granted_parameters_version_ = holder_->get_parameters_version();
  deficit_ = {};
  first_result_timeout_.reset();
  // The start of the next standby must not compete with a recovery.
  next_standby_time_ = state_ == TrackState::moving ? now : now + LeaseTiming::speculation_interval;
  state_ = TrackState::serving;
  next_hedge_time_ = now;
}

}  // namespace tracksplit
