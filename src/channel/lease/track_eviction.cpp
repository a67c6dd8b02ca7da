// How a Track gets a processor in a full pool. If the free capacity is only fragmented, smaller tracks move
// away. If there is too little, a lower channel falls back instead.

#include "channel/lease/track.h"

namespace tracksplit {
namespace {

/// Hedges and moves reserve a track twice for about this long, and concurrent offers collide, so a shorter
/// shortage may not be real.
constexpr Duration min_shortage_duration = LeaseTiming::max_replay_time;

}  // namespace

Track::Target Track::choose_full_processor(const PlacementRequest& request, Instant now) {
  if (is_preemptible(request.reservation)) return {};
  if (state_ == TrackState::moving) return {share_holder_reservation()};
  // Viewers are waiting, and the leases of the earlier generation are about to release their processors.
  if (is_new() && context_.follows_cut()) return {};
  // A hedge against a processor that still works does not justify disturbing other tracks.
  if (holder_ && holder_->get_processor().is_responsive() && !holder_->is_displaced() &&
      !holder_->get_processor().is_draining()) {
    return {};
  }
  if (ProcessorHandle processor = get_placement().choose_displacement_target(request, now))
    return {std::move(processor), Eviction::smaller_tracks};
  if (holder_ && holder_->get_processor().is_responsive()) return {};
  if (!shortage_time_) shortage_time_ = now;
  if (is_new() || now - *shortage_time_ < min_shortage_duration ||
      (holder_ && holder_->get_processor().is_up())) {
    return {};
  }
  return {get_placement().choose_preemption_target(request), Eviction::lower_channels};
}

bool Track::expects_eviction(Instant now) const {
  if (!shortage_time_) return false;
  const PlacementRequest request{.cost_microcores = config_.cost_microcores, .rank = context_.rank};
  if (get_placement().find_displacement_target(request, now) != nullptr) return true;
  if (now - *shortage_time_ < min_shortage_duration && get_placement().has_pending_changes()) return true;
  return !is_new() && get_placement().find_preemption_target(request) != nullptr;
}

bool Track::is_candidate_blocked(Instant now) const {
  if (candidate_->has_input() || !candidate_->is_accepted()) return false;
  // The displaced stages start elsewhere while this one does, and probably take as long. Giving up early
  // would let other tracks take the capacity that they have freed.
  return candidate_->is_displaced() ||
         (candidate_->is_awaiting_capacity() && candidate_->is_ready() &&
          now - candidate_->get_last_progress_time() > context_.timing.get_failover_budget());
}

}  // namespace tracksplit
