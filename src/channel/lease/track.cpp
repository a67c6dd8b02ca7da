#include "channel/lease/track.h"

#include <bit>

#include "base/core/hash.h"

namespace tracksplit {

Track::Track(TrackContext& context, TrackIndex index, Duration pending_span, Instant now)
    : context_(context),
      buffers_(context.state.get_buffers()),
      config_(context.state.get_config().tracks[index]),
      index_(index),
      source_(config_.source),
      lane_(config_.get_lane()),
      latency_(config_.stage.max_latency, lane_.count, is_bursty()),
      schedule_(context.state.get_config(), index, context.timing),
      next_standby_time_(now + LeaseTiming::speculation_interval) {
  if (config_.input) {
    const Track& upstream = context.tracks.at(*config_.input);
    has_bursty_input_ = upstream.is_bursty() || upstream.has_bursty_input_;
  }
  observed_input_end_ = buffers_.get_input_end(index);
  const Position watermark = get_watermark();
  is_inherited_ = watermark >= Position{lane_.count};
  if (is_inherited_ && pending_span > 0us) {
    const Duration past_stall = std::max(pending_span - get_declared_delay(), 0us);
    const Duration max_stall =
        std::max(LeaseTiming::max_stall / 2 - past_stall, LeaseTiming::max_replay_time);
    schedule_.set_inherited_delay(pending_span, max_stall);
  }
  // The buffers may begin at the keyframe, and then lack the previous decision.
  if (watermark >= buffers_.get_units()[source_].get_first() + lane_.count) {
    const DecisionRecord& decision = buffers_.get_decision(index, watermark - lane_.count);
    is_last_decision_fallback_ = decision.fallback_reason != FallbackReason::none;
    is_sentence_open_ = (decision.flags & unit_flags::continued) != 0;
  }
  const TrackLease& grant = context.state.get_lease(index);
  last_node_ = grant.processor;
  holder_ = resume_lease(grant.epoch, grant.processor, get_resume_position(), now);
  if (holder_) state_ = TrackState::serving;

  const CandidateRecord& inherited = grant.inherited_candidate;
  std::optional<Position> first_position = inherited.first_position;
  if (has_sentences() && first_position && first_position < watermark) return;
  if (first_position) first_position = std::max(*first_position, get_resume_position());
  candidate_ = resume_lease(inherited.epoch, inherited.processor, first_position, now);
  if (!candidate_) return;
  is_slow_to_start_ = true;
  // The first tick puts a standby to work, or cancels the hedge.
  if (first_position) state_ = holder_ ? TrackState::hedging : TrackState::starting;
}

std::unique_ptr<Lease> Track::resume_lease(Epoch epoch, NodeId node, std::optional<Position> watermark,
                                           Instant now) {
  ProcessorHandle processor = get_placement().find_processor(node);
  if (epoch == Epoch{} || processor == nullptr) return nullptr;
  const ResumeLease request{{context_.channel, index_, epoch}, context_.last_epoch.term, watermark};
  auto lease = std::make_unique<Lease>(std::move(processor), request, lane_, context_.effects, now);
  lease->reserve_capacity(lease->get_reservation(), 0, config_.cost_microcores);
  return lease;
}

Position Track::get_resume_position() const {
  const Position watermark = get_watermark();
  return watermark -
         std::min<uint64_t>(lane_.count - 1, watermark - buffers_.get_units()[source_].get_first());
}

bool Track::is_new() const {
  return state_ != TrackState::finished && !has_accepted_lease_ && !has_stage_error_ &&
         buffers_.get_units()[source_].get_end() == Position{};
}

bool Track::delays_start() const {
  return is_new() || (candidate_ && candidate_->is_awaiting_capacity() &&
                      buffers_.get_units()[source_].get_end() == Position{});
}

void Track::handle_message(NodeId processor, const LeaseAccepted& message, Instant now) {
  Lease* lease = find_lease(processor, message.lease);
  if (lease == nullptr) return;
  if (!is_last_decision_fallback_) fallback_reason_ = FallbackReason::none;
  has_accepted_lease_ = true;
  lease->mark_accepted(message.parameters_version);
  if (last_node_ == NodeId::none) last_node_ = processor;
  excluded_.clear();
  if (!message.is_ready) {
    // A stage that is still starting after a change of the leader is a slow one.
    const bool is_resumed = lease->get_epoch().term != context_.last_epoch.term;
    return lease->set_expected_ready_time(
        now + message.startup_time.value_or(is_resumed ? LeaseTiming::max_stall : 0us));
  }
  lease->mark_ready(now);
  if (message.startup_time) startup_time_ = message.startup_time;
  is_slow_to_start_ = !startup_time_ || *startup_time_ > LeaseTiming::max_replay_time;
}

void Track::handle_message(NodeId processor, const LeaseRefused& message, Instant now) {
  const Lease* lease = find_lease(processor, message.lease);
  if (lease == nullptr) return;
  const bool is_holder = lease == holder_.get();
  has_stage_error_ |= message.is_stage_error;
  if (message.is_stage_error) reject_parameters(lease->get_parameters_version(), message.reason);
  // A processor that cannot resume a lease can still take a new one.
  if (!is_holder || message.is_stage_error) excluded_.push_back(processor);
  if (!is_holder && holder_) {
    if (message.is_stage_error) {
      next_standby_time_ = now + LeaseTiming::max_retry_delay;
    } else {
      delay_next_duplicate(now);
    }
    const bool retries_hedge = state_ == TrackState::hedging && !message.is_stage_error;
    end_candidate();
    if (retries_hedge && start_successor(now)) state_ = TrackState::hedging;
    return;
  }
  if (message.is_stage_error) {
    // If the stage has failed before, the cause is probably the input and not the node.
    if (retry_delay_ > 0us) fallback_reason_ = FallbackReason::stage_error;
    delay_next_offer(now);
  }
  if (is_holder) return end_holder(message.reason, now);
  last_lease_end_ = message.reason;
  end_candidate();
  find_processor(now);
}

void Track::handle_message(NodeId processor, const LeaseWarm& message, Instant now) {
  Lease* lease = find_lease(processor, message.lease);
  if (lease == nullptr || !lease->finish_probe(context_.timing.links.get_suspicion_timeout(), now)) return;
  const Position input_end = buffers_.get_input_end(index_);
  lease->start_processing(input_end);
}

void Track::handle_disconnect(NodeId processor, Instant now) {
  if (candidate_ && candidate_->get_node() == processor) {
    if (!holder_) last_lease_end_ = "connection closed";
    delay_next_duplicate(now);
    end_candidate();
    if (!holder_) find_processor(now);
  }
  if (holder_ && holder_->get_node() == processor) end_holder("connection closed", now);
}

void Track::detach_leases() {
  // A withdrawn start has no next leader, and its leases would block the next attempt.
  if (buffers_.get_units()[source_].get_end() == Position{}) end_candidate();
  if (candidate_) std::exchange(candidate_, nullptr)->send_end<DetachLease>();
  if (holder_) std::exchange(holder_, nullptr)->send_end<DetachLease>();
  state_ = TrackState::finished;
}

void Track::observe_input(Instant now) {
  const Position watermark = get_watermark();
  const Position previous_end = std::exchange(observed_input_end_, buffers_.get_input_end(index_));
  // A unit that has fallen back upstream has already used the time for which the output may stall.
  if (previous_end <= watermark && watermark < observed_input_end_ &&
      !buffers_.get_output(*config_.input, watermark).unit.has_flag(unit_flags::fallback))
    schedule_.set_min_stall_deadline(now - get_admission_time(watermark) + LeaseTiming::max_replay_time);
}

bool Track::send_input(Instant now) {
  if (has_bursty_input_) observe_input(now);
  const auto& units = buffers_.get_units()[source_];
  // A candidate does not prevent trimming the buffers, so it may lose input that it still needs.
  if (candidate_ && candidate_->has_lost_input(units.get_first())) end_candidate();
  // A lane's holder does not prevent trimming the frames of other lanes, so on a congested link they may be
  // trimmed before they are sent.
  if (holder_ && holder_->has_lost_input(units.get_first()))
    end_holder("its input is no longer buffered", now);
  const Position end = buffers_.get_input_end(index_);
  const Lease::Input input{.buffers = buffers_,
                           .track = config_,
                           .committed_end = committed_end_,
                           .watermark = get_watermark(),
                           .end = end,
                           .is_final = context_.state.get_input().is_ended && end == units.get_end()};
  Lease::Input holder_input = input;
  if (const std::optional<Position> holder_end = find_holder_input_end(now);
      holder_end && *holder_end < end) {
    holder_input.end = *holder_end;
    holder_input.is_final = false;
  }
  const bool is_holder_complete = !holder_ || holder_->send_input(holder_input, now);
  // An inherited candidate waits for this term's first commit. Otherwise:
  //   1. This leader commits nothing, but sends the candidate a unit of its own log.
  //   2. The next leader has an older log, with another unit there and a later watermark.
  //   3. It resumes the candidate from that watermark, so the two units are never compared.
  if (candidate_ && candidate_->get_epoch().term != context_.last_epoch.term && !context_.is_term_committed)
    return is_holder_complete;
  // A move does not wait, because two moves could wait for each other.
  if (candidate_ && state_ != TrackState::moving && candidate_->is_awaiting_capacity())
    return is_holder_complete;
  return (!candidate_ || candidate_->send_input(input, now)) && is_holder_complete;
}

void Track::handle_tick(Instant now) {
  const MergeState& state = context_.state;
  if (!state.get_config().request.rates[source_].is_present() ||
      (state.get_input().is_ended && get_watermark() >= buffers_.get_units()[source_].get_end())) {
    if (holder_) std::exchange(holder_, nullptr)->send_end<ReleaseLease>();
    end_candidate();
    state_ = TrackState::finished;
    return;
  }
  if (is_renderer() && state.is_video_restart_due()) {
    context_.effects.records.emplace_back(VideoRestartRecord{});
    if (holder_) end_holder("the video has paused", now);
  }
  if (has_bursty_input_) observe_input(now);
  if (has_sentences()) split_long_sentences(now);
  if (candidate_) supervise_candidate(now);
  if (holder_) supervise_holder(now);
  if (state_ == TrackState::unassigned) find_processor(now);
  if (state_ != TrackState::serving || holder_->find_result(get_watermark()) != nullptr) decide_results(now);
  decide_fallbacks(now);
  if (holder_) holder_->set_leaving(state_ == TrackState::moving, candidate_.get());
  for (Lease* lease : {holder_.get(), candidate_.get()}) {
    if (lease == nullptr) continue;
    lease->set_rank(context_.rank);
    if (has_bursty_input_ && now - context_.last_admission_time >= LeaseTiming::publisher_pause_timeout)
      lease->announce_pause(buffers_.get_units()[source_].get_end());
  }
  log_candidate();
}

void Track::split_long_sentences(Instant now) {
  for (Lease* lease : {holder_.get(), candidate_.get()}) {
    if (lease != nullptr && now - lease->find_oldest_send_time().value_or(now) >= config_.stage.max_latency)
      lease->split_sentence(now - context_.timing.get_lag_timeout());
  }
}

void Track::supervise_candidate(Instant now) {
  if (is_candidate_blocked(now) || has_unusable_candidate_parameters()) return end_candidate();
  if (first_result_timeout_ && !candidate_->is_ready() &&
      now - candidate_->find_oldest_send_time().value_or(now) > *first_result_timeout_) {
    *first_result_timeout_ *= 2;
    return end_candidate();
  }
  ProcessorView& processor = candidate_->get_processor();
  // If the replacement needs seconds to start, waiting for a silent holder to recover is likely to be faster.
  const bool is_costly = is_slow_to_start_ || (candidate_->is_accepted() && !candidate_->is_ready()) ||
                         std::min(latency_.get_stage_latency(), schedule_.get_current_delay()) >
                             context_.timing.get_failover_budget();
  const bool may_recover = is_costly && processor.health == ProcessorHealth::silent &&
                           now - processor.down_time < context_.timing.get_lag_timeout();
  if (may_recover || is_connecting(processor, now)) return;
  if (processor.is_up() && is_lagging(*candidate_, now)) {
    reject_parameters(candidate_->get_parameters_version(), "the stage did not keep up with its input");
    ProcessorPlacement::penalize_processor(processor, now);
    delay_next_offer(now);
    end_candidate();
  } else if (holder_ && (!processor.is_up() ||
                         (state_ != TrackState::hedging && has_outdated_parameters(*candidate_)))) {
    delay_next_duplicate(now);
    end_candidate();
  } else if (!holder_ &&
             (!processor.is_up() || (processor.is_draining() && !candidate_->find_oldest_send_time()))) {
    // Without a better processor, a silent one keeps its lease: it may recover before the deadline.
    if (offer_candidate(is_new() ? Reservation::planned : Reservation::failover, now)) start_successor(now);
  } else {
    // Drops the results that can no longer be used.
    find_candidate_start();
  }
}

void Track::supervise_holder(Instant now) {
  holder_->reserve_capacity(holder_->get_reservation(), 0, config_.cost_microcores);
  const Symptom symptom = diagnose_holder(now);
  if (symptom == Symptom::none) shortage_time_.reset();
  if (state_ == TrackState::hedging) {
    const bool has_recovered = is_movable_lane() ? symptom == Symptom::none : is_holder_on_time(now);
    if (has_recovered || is_candidate_passed()) cancel_hedge();
  } else if (symptom != Symptom::none) {
    start_hedge(symptom, now);
  } else if (is_sentence_open_ ||
             (has_sentences() && state_ == TrackState::moving && is_candidate_passed())) {
    // A move starts, or starts again, at the end of a sentence.
    if (state_ == TrackState::moving) end_candidate();
  } else if (state_ == TrackState::moving) {
    // Without input, no result will ever show that the candidate has caught up.
    const Position watermark = get_watermark();
    if (candidate_->get_phase() == Lease::Phase::processing &&
        candidate_->get_first_position() == watermark && watermark >= buffers_.get_input_end(index_) &&
        now - holder_->get_last_send_time() > context_.timing.get_failover_budget()) {
      if (candidate_->is_ready()) mark_parameters_proven(*candidate_);
      if (may_grant_candidate()) grant_candidate(watermark, now);
    }
  } else if (has_outdated_parameters(*holder_)) {
    start_parameter_move(now);
  } else if (holder_->is_displaced()) {
    start_move(MoveReason::displacement, now);
  } else if (get_placement().should_shed(holder_->get_processor())) {
    start_move(MoveReason::shedding, now);
  } else {
    if (is_movable_lane() && queue_.should_move(now)) start_move(MoveReason::queueing, now);
    if (state_ == TrackState::serving) maintain_standby(now);
  }
}

void Track::start_hedge(Symptom symptom, Instant now) {
  // If the whole pool is behind, each further takeover discards the work in flight and adds to the delay.
  if (symptom == Symptom::late && now < catch_up_end_time_) return;
  if (symptom < Symptom::lagging ? now < next_hedge_time_ : now < next_offer_time_ && !candidate_) return;
  // The holder may only seem late because this merger is, and the replay would delay it further.
  const bool is_optional = symptom < Symptom::lagging && !has_duplicate();
  if (is_optional && !context_.budget.may_start(OptionalWork::hedge)) {
    next_hedge_time_ = now + context_.timing.get_hedge_margin();
    return;
  }
  // A duplicate is running anyway, so its false alarms are free.
  if (!has_duplicate()) next_hedge_time_ = now + LeaseTiming::speculation_interval;
  if (!start_successor(now)) {
    next_hedge_time_ = std::min(next_hedge_time_, now + context_.timing.get_hedge_margin());
    return;
  }
  next_offer_time_ = now + LeaseTiming::offer_interval;
  if (is_optional) context_.budget.record_start(OptionalWork::hedge);
  ++context_.counters.hedge_count;
  state_ = TrackState::hedging;
}

void Track::cancel_hedge() {
  ++context_.counters.cancelled_hedge_count;
  state_ = TrackState::serving;
  // A standby that has consumed input cannot become idle again, so it is normally replaced by a new one. It
  // runs on as a duplicate if a failure during the new standby's start-up would cause a fallback.
  if (has_sentences() || (viewer_count_ == 0 && startup_time_ <= context_.timing.get_failover_budget()))
    return end_candidate();
  candidate_->reserve_capacity(Reservation::duplicate, std::bit_floor(viewer_count_),
                               config_.cost_microcores);
}

void Track::start_move(MoveReason reason, Instant now) {
  if (now < next_offer_time_) return;
  // A draining node is about to leave, so its tracks may use the headroom as after a failure.
  const bool is_drain = holder_->get_processor().is_draining();
  const bool is_optional = !is_drain && reason != MoveReason::displacement;
  if (is_optional && !context_.budget.may_start(OptionalWork::move)) return;
  if (is_drain && is_slow_to_start_ && candidate_) {
    candidate_->reserve_capacity(Reservation::failover, 0, config_.cost_microcores);
  } else if (!offer_candidate(is_optional ? Reservation::optional_move : Reservation::failover, now,
                              reason)) {
    return;
  }
  if (candidate_->get_phase() == Lease::Phase::idle) prepare_move_target();
  if (is_optional) context_.budget.record_start(OptionalWork::move);
  next_offer_time_ = now + LeaseTiming::offer_interval;
  state_ = TrackState::moving;
}

void Track::prepare_move_target() {
  // The output's delay covers a replay, during which the holder's results are kept but not decided.
  has_sentences() ? candidate_->start_processing(get_watermark()) : candidate_->start_warming();
}

void Track::maintain_standby(Instant now) {
  if (viewer_count_ == 0 && !is_slow_to_start_) return end_candidate();
  // A stage that is slow to start keeps its second copy, because a failure during a new start would cost
  // more.
  if (has_duplicate() && !is_slow_to_start_ && candidate_->get_processor().entry.is_avoided) end_candidate();
  if (has_duplicate()) {
    // The viewer count is rounded down to a power of two, so that small changes send no message.
    return candidate_->reserve_capacity(Reservation::duplicate, std::bit_floor(viewer_count_),
                                        config_.cost_microcores);
  }
  // A duplicate replaces the standby once there are enough viewers and capacity for it.
  const bool is_replaceable = !candidate_ || candidate_->get_phase() == Lease::Phase::idle;
  if (!is_replaceable || now < next_standby_time_) return;
  next_standby_time_ = now + LeaseTiming::speculation_interval;
  if (viewer_count_ > 0 && offer_candidate(Reservation::duplicate, now)) {
    candidate_->start_processing(get_watermark());
  } else if (is_slow_to_start_ && !candidate_) {
    offer_candidate(Reservation::standby, now);
  }
}

bool Track::start_successor(Instant now) {
  const Position first_position = choose_first_position(now);
  if (candidate_ && !may_grant_candidate() && !is_stage_failing()) end_candidate();
  if (candidate_ && !is_slow_to_start_) {
    const bool is_unusable = candidate_->get_first_position() > first_position || is_candidate_passed() ||
                             (candidate_->find_result(get_watermark()) != nullptr && !find_candidate_start());
    if (is_unusable || !candidate_->get_processor().is_up()) end_candidate();
  }
  if (!candidate_ && !offer_candidate(is_new() ? Reservation::planned : Reservation::failover, now)) {
    return false;
  }
  if (candidate_->get_reservation() == Reservation::standby ||
      candidate_->get_reservation() == Reservation::optional_move) {
    candidate_->reserve_capacity(Reservation::failover, 0, config_.cost_microcores);
  }
  if (candidate_->get_phase() != Lease::Phase::processing) {
    candidate_->start_processing(std::max(first_position, candidate_->get_first_position()));
  }
  return true;
}

bool Track::offer_candidate(Reservation reservation, Instant now, MoveReason move_reason) {
  const ChannelConfig& channel = context_.state.get_config();
  std::vector<NodeId> excluded = excluded_;
  // New parameters may also run on the holder's processor.
  const bool is_move = move_reason != MoveReason::none || state_ == TrackState::moving;
  if (holder_ && (!is_move || move_reason == MoveReason::displacement))
    excluded.push_back(holder_->get_node());
  // The channel's languages go to different processors, so that one failure affects one output.
  std::vector<NodeId> siblings;
  const bool is_language = std::ranges::count(channel.outputs, index_, &OutputConfig::audio_track) != 0;
  if (is_language) {
    for (const OutputConfig& output : channel.outputs) {
      const Track& sibling = context_.tracks[output.audio_track];
      const Lease* lease =
          sibling.get_successor() != nullptr ? sibling.get_successor() : sibling.get_holder();
      if (&sibling != this && lease != nullptr) siblings.push_back(lease->get_node());
    }
  }
  const PlacementRequest request{
      .cost_microcores = config_.cost_microcores,
      .reservation = reservation,
      .viewer_count = reservation == Reservation::duplicate ? std::bit_floor(viewer_count_) : 0,
      .spreading_key = combine_keys(to_integer(context_.channel), index_),
      .has_replay = source_ == Source::video && reservation == Reservation::failover && !is_move,
      .allows_suspect = !is_preemptible(reservation),
      .excluded = excluded,
      .avoided = siblings,
      .lane_microcores = config_.analyser ? channel.tracks[*config_.analyser].cost_microcores : 0,
      .rank = context_.rank,
      .is_language = is_language};
  Target target;
  ProcessorHandle& processor = target.processor;
  if (move_reason == MoveReason::none || move_reason == MoveReason::displacement) {
    processor = get_placement().choose_processor(request, now);
    if (processor == nullptr) target = choose_full_processor(request, now);
  } else if (holder_->get_processor().is_draining() && !get_placement().has_free_processor(request, now)) {
    target = choose_full_processor(request, now);
  } else if (move_reason == MoveReason::shedding) {
    processor = get_placement().choose_move_target(holder_->get_processor(), request, now);
  } else {
    processor = get_placement().choose_backlog_move_target(holder_->get_processor(), request,
                                                           queue_.get_claim_delay(), now);
  }
  if (processor == nullptr) {
    excluded_.clear();
    return false;
  }
  TrackConfig offered = get_offered_config();
  if (is_slow_to_start_ && candidate_ && candidate_->get_node() == processor->entry.id &&
      candidate_->get_parameters_version() == offered.stage.parameters_version) {
    candidate_->reserve_capacity(reservation, request.viewer_count, config_.cost_microcores);
    return true;
  }
  if (candidate_) candidate_->send_end<ReleaseLease>();
  offered_parameters_version_ = offered.stage.parameters_version;
  ++context_.last_epoch.counter;
  const OfferLease offer{.lease = {context_.channel, index_, context_.last_epoch},
                         .reservation = reservation,
                         .viewer_count = request.viewer_count,
                         .channel_name = channel.request.name,
                         .format = channel.request.format,
                         .track = std::move(offered),
                         .rank = context_.rank,
                         .eviction = target.eviction,
                         .may_lack_history = source_ == Source::video && context_.follows_cut() &&
                                             buffers_.get_units().video.get_first() == Position{},
                         .has_bursty_input = has_bursty_input_};
  candidate_ = std::make_unique<Lease>(std::move(processor), offer, context_.effects, now);
  return true;
}

void Track::end_holder(std::string cause, Instant now) {
  std::exchange(holder_, nullptr)->send_end<ReleaseLease>();
  last_lease_end_ = std::move(cause);
  state_ = candidate_ ? TrackState::starting : TrackState::unassigned;
  // The pacing of hedges and moves must not delay a failover. Only the backoff after a failed lease does.
  if (retry_delay_ == 0us) next_offer_time_ = now;
  find_processor(now);
  decide_results(now);
}

void Track::end_candidate() {
  if (candidate_) std::exchange(candidate_, nullptr)->send_end<ReleaseLease>();
  state_ = holder_ ? TrackState::serving : TrackState::unassigned;
}

void Track::find_processor(Instant now) {
  // The backoff of a failing stage does not apply to new parameters.
  const ParameterChange* change = is_stage_failing() ? find_parameter_change() : nullptr;
  const bool has_new_parameters = change != nullptr && change->version != offered_parameters_version_;
  if (!candidate_ && now < next_offer_time_ && !has_new_parameters) return;
  if (start_successor(now)) {
    state_ = TrackState::starting;
    return;
  }
  if (has_accepted_lease_) next_offer_time_ = now + LeaseTiming::offer_interval;
  const bool has_outdated_reason =
      fallback_reason_ == FallbackReason::deadline &&
      std::ranges::none_of(get_placement().get_processors(),
                           [](const auto& item) { return item.second->is_up(); });
  if ((fallback_reason_ == FallbackReason::none || has_outdated_reason) &&
      get_placement().is_exhaustion_certain(now, context_.timing.links.get_reply_timeout()) &&
      !expects_eviction(now)) {
    fallback_reason_ = FallbackReason::no_processor;
  }
}

void Track::delay_next_duplicate(Instant now) {
  if (has_duplicate()) next_standby_time_ = std::max(next_standby_time_, now + LeaseTiming::max_replay_time);
}

void Track::delay_next_offer(Instant now) {
  next_offer_time_ = now + retry_delay_;
  retry_delay_ = std::clamp(2 * retry_delay_, LeaseTiming::min_retry_delay, LeaseTiming::max_retry_delay);
}

}  // namespace tracksplit
