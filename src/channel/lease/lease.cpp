#include "channel/lease/lease.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A lease with more unsent units than this is replaying, and waits while the link has a backlog.
constexpr uint64_t max_live_backlog = 4;
constexpr size_t max_queued_size_for_replay = 512 * 1024;
constexpr size_t max_queued_size = 32 * 1024 * 1024;
/// A stage must reduce its start-up backlog by at least one second in every max_catch_up_ratio seconds.
constexpr int max_catch_up_ratio = 20;
constexpr Duration catch_up_window = 1s;

}  // namespace

Lease::Lease(ProcessorHandle processor, const OfferLease& offer, LeaseEffects& effects, Instant now)
    : effects_(effects),
      processor_(std::move(processor)),
      node_(processor_->entry.id),
      key_(offer.lease),
      lane_(offer.track.get_lane()),
      is_displacing_(offer.eviction == Eviction::smaller_tracks),
      parameters_version_(offer.track.stage.parameters_version),
      start_time_(now),
      reservation_(get_reservation_request(offer)) {
  send(offer);
}

Lease::Lease(ProcessorHandle processor, const ResumeLease& request, Lane lane, LeaseEffects& effects,
             Instant now)
    : effects_(effects),
      processor_(std::move(processor)),
      node_(processor_->entry.id),
      key_(request.lease),
      lane_(lane),
      has_input_(request.watermark),
      next_position_(request.watermark.value_or(Position{})),
      unsent_resume_(std::make_unique<ResumeLease>(request)),
      start_time_(now),
      reservation_{key_, request.watermark ? Reservation::failover : Reservation::standby} {
  if (!request.watermark) return;
  start_processing(*request.watermark);
  // The stage is past its decode-only units, so the frames of other lanes are repeated as live ones.
  slots_ = SlidingWindow<Slot, Position>(*request.watermark);
}

Lease::~Lease() { set_phase(Phase::idle); }

void Lease::set_phase(Phase phase) {
  if (std::exchange(phase_, phase) == Phase::warming) --processor_->warming_count;
  if (phase == Phase::warming) ++processor_->warming_count;
}

void Lease::mark_ready(Instant now) {
  is_ready_ = true;
  last_progress_time_ = now;
  backlog_allowance_ = now - find_oldest_send_time().value_or(now);
}

void Lease::reserve_capacity(Reservation reservation, uint32_t viewer_count, uint64_t cost_microcores) {
  ReserveLease request = reservation_;
  request.reservation = reservation;
  request.viewer_count = viewer_count;
  request.cost_microcores = cost_microcores;
  update_reservation(request);
}

void Lease::update_reservation(const ReserveLease& request) {
  if (std::exchange(reservation_, request) != request && !unsent_resume_) send(request);
}

void Lease::set_leaving(bool is_leaving, const Lease* successor) {
  if (is_leaving && !reservation_.is_leaving && !unsent_resume_)
    processor_->leaving = processor_->leaving + LeaseUsage{reservation_.cost_microcores, 1};
  ReserveLease request = reservation_;
  request.is_leaving = is_leaving;
  request.is_handing_over = is_leaving && (request.is_handing_over ||
                                           (is_displaced() && successor != nullptr && successor->is_ready()));
  update_reservation(request);
}

void Lease::set_rank(ChannelRank rank) {
  if (std::exchange(reservation_.rank, rank) != rank && !unsent_resume_) send(reservation_);
}

bool Lease::is_awaiting_capacity() const {
  if (!is_displacing_ || has_input_ || !processor_->load) return false;
  return !is_accepted_ || !processor_->load->displaced.empty();
}

bool Lease::finish_probe(Duration max_round_trip, Instant now) {
  if (!probe_time_) return false;
  const Duration round_trip = now - *std::exchange(probe_time_, std::nullopt);
  const Duration reduction = std::exchange(last_probe_round_trip_, round_trip) - round_trip;
  return round_trip <= max_round_trip || reduction < round_trip / max_catch_up_ratio;
}

void Lease::start_processing(Position first_position) {
  TRACKSPLIT_CHECK(first_position >= next_position_);
  set_phase(Phase::processing);
  probe_time_.reset();
  first_position_ = arrival_end_ = result_end_ = lane_.find_next(first_position);
  slots_ = SlidingWindow<Slot, Position>(first_position_);
}

void Lease::attach_analysis(const Input& input, Work& work) const {
  Analysis analysis = input.buffers.get_analysis(key_.track, work.position);
  work.annotation = std::move(analysis.annotation);
  if (analysis.fallback_reason == FallbackReason::none) return;
  work.unit.flags |= unit_flags::fallback;
  if (input.track.stage.privacy && !input.track.lane) work.unit.flags |= unit_flags::withheld;
}

bool Lease::send_input(const Input& input, Instant now) {
  if (unsent_resume_) [[unlikely]] {
    if (!processor_->is_up()) return false;
    send(*std::exchange(unsent_resume_, nullptr));
    send(reservation_);
  }
  if (phase_ == Phase::idle) return true;
  const bool is_processing = phase_ == Phase::processing;
  // Units that were decided before this lease reached them need only be decoded.
  if (is_processing && next_position_ <= first_position_ && first_position_ < input.watermark) {
    start_processing(input.watermark);
  }
  if (!has_input_) [[unlikely]] {
    next_position_ = input.buffers.find_replay_start(
        key_.track, std::min(is_processing ? first_position_ : input.watermark, input.end));
  }
  for (; next_position_ < input.end; ++next_position_) {
    const bool is_replay = input.end - next_position_ > max_live_backlog;
    if (processor_->queued_size > (is_replay ? max_queued_size_for_replay : max_queued_size)) return false;
    Work work{key_, next_position_, input.committed_end, input.buffers.get_input(key_.track, next_position_)};
    if (is_processing && next_position_ == slots_.get_end()) {
      if (input.track.analyser && lane_.contains(next_position_)) attach_analysis(input, work);
      slots_.push_back({.send_time = now, .is_withheld = work.unit.has_flag(unit_flags::withheld)});
      last_send_time_ = now;
    } else {
      work.unit.flags |= unit_flags::decode_only;
    }
    processor_->queued_size += work.unit.payload.size();
    has_input_ = true;
    send(std::move(work));
  }
  if (!is_processing && !probe_time_) {
    probe_time_ = now;
    send(ProbeLease{key_});
  }
  if (is_processing && input.is_final && !std::exchange(is_flushed_, true)) {
    send(FlushLease{key_});
    end_last_sentence();
  }
  return true;
}

void Lease::announce_pause(Position source_end) {
  if (next_position_ == source_end && slots_.contains(arrival_end_) && !is_flushed_ &&
      std::exchange(paused_position_, source_end) != source_end)
    send(PauseLease{key_});
}

std::optional<Duration> Lease::store_result(WorkResult result, Instant now) {
  const Position position = result.position;
  if (position < arrival_end_ || !slots_.contains(position) || !lane_.contains(position)) return std::nullopt;
  Slot& slot = slots_[position];
  slot.result = {
      .track = key_.track,
      .flags = static_cast<uint8_t>(result.flags & (unit_flags::stage_result | unit_flags::continued)),
      .checksum = result.checksum,
      .position = position,
      .epoch = key_.epoch,
      .payload = std::move(result.payload),
      .replay_count = std::min(result.replay_count, max_replay_unit_count)};
  if (position == arrival_end_) {
    first_sampled_position_ = std::min(first_sampled_position_, slots_.get_end());
    while (slots_.contains(arrival_end_) && slots_[arrival_end_].result.epoch != Epoch{}) {
      const bool is_continued = (slots_[arrival_end_].result.flags & unit_flags::continued) != 0;
      arrival_end_ += lane_.count;
      if (!is_continued) result_end_ = arrival_end_;
    }
    end_last_sentence();
    const Duration elapsed = now - std::exchange(last_progress_time_, now);
    const Duration backlog = now - find_oldest_send_time().value_or(now);
    backlog_allowance_ = std::clamp(backlog_allowance_ - elapsed / max_catch_up_ratio, 0us, backlog);
  }
  const Duration latency = now - slot.send_time;
  if (latency + catch_up_window / max_catch_up_ratio < lowest_latency_) {
    lowest_latency_ = latency;
    latency_reduction_time_ = now;
  }
  if (position < first_sampled_position_) return std::nullopt;
  return latency;
}

void Lease::end_last_sentence() {
  if (is_flushed_ && arrival_end_ >= slots_.get_end()) result_end_ = arrival_end_;
}

void Lease::split_sentence(Instant min_send_time) {
  if (!slots_.contains(arrival_end_) || slots_[arrival_end_].send_time >= min_send_time)
    result_end_ = arrival_end_;
}

std::optional<Position> Lease::find_keyframe(Position position) {
  for (size_t size = 0; const DecisionRecord* result = find_result(position); --position) {
    size += result->payload.size();
    if (size > max_payload_size) break;
    if ((result->flags & unit_flags::keyframe) != 0) return position;
  }
  return std::nullopt;
}

bool Lease::is_lagging(Duration max_age, Instant now) const {
  return is_ready_ && now - find_oldest_send_time().value_or(now) > max_age + backlog_allowance_;
}

bool Lease::has_steady_latency(Instant now) const { return now - catch_up_window > latency_reduction_time_; }

}  // namespace tracksplit
