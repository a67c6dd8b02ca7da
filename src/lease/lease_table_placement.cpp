// The part of LeaseTable that chooses each track's processor: grants, failovers, standbys and planned moves.

#include <algorithm>

#include "lease/lease_table.h"

namespace tracksplit {
namespace {

constexpr Duration offer_retry_delay = 100ms;
constexpr Duration warm_up_timeout = 3s;
constexpr Duration standby_retry_delay = 1s;
constexpr size_t max_recent_move_count = 16;

}  // namespace

std::vector<NodeId> LeaseTable::list_sibling_processors(TrackIndex index) const {
  const std::vector<OutputConfig>& outputs = state_.get_config().outputs;
  std::vector<NodeId> nodes;
  if (std::ranges::find(outputs, index, &OutputConfig::audio_track) == outputs.end()) return nodes;
  for (const OutputConfig& output : outputs) {
    const Track& sibling = tracks_[output.audio_track];
    const Assignment* assignment = sibling.successor ? sibling.successor.get() : sibling.current.get();
    if (output.audio_track != index && assignment != nullptr) nodes.push_back(assignment->get_node());
  }
  return nodes;
}

std::unique_ptr<Assignment> LeaseTable::offer_lease(TrackIndex index, ProcessorHandle processor,
                                                    bool is_failover) {
  ++last_epoch_.counter;
  const ChannelRequest& request = state_.get_config().request;
  const OfferLease offer{
      {channel_, index, last_epoch_}, is_failover, request.name, request.format, get_config(index)};
  const Position decode_start = buffers_.find_decode_start(offer.track.source, buffers_.get_watermark(index));
  return std::make_unique<Assignment>(std::move(processor), offer, decode_start);
}

void LeaseTable::grant_lease(TrackIndex index, std::unique_ptr<Assignment> assignment) {
  Track& track = tracks_[index];
  const NodeId previous_holder = state_.get_lease(index).processor;
  if (previous_holder != NodeId::none && previous_holder != assignment->get_node()) {
    if (recent_moves_.size() == max_recent_move_count) recent_moves_.pop_front();
    recent_moves_.push_back({index, previous_holder, assignment->get_node(), track.last_failure, get_time()});
  }
  append_(
      GrantRecord{index, assignment->get_epoch(), assignment->get_node(), *assignment->get_first_position()});
  // The results that the old epoch still holds go with it, and so does any move that was being prepared.
  track.current = std::move(assignment);
  pending_tracks_ |= 1U << index;
  track.successor = nullptr;
  track.standby = nullptr;
  // The replay of the next standby must not compete with the recovery.
  track.next_standby_time = get_time() + standby_retry_delay;
}

bool LeaseTable::promote_standby(TrackIndex index) {
  Track& track = tracks_[index];
  if (!track.standby || !get_pool(index).is_healthy(track.standby->get_processor()) ||
      track.standby->get_next_position() < buffers_.get_units()[get_config(index).source].get_first()) {
    return false;
  }
  ++context_.counters.failover_count;
  if (!track.has_hedge()) track.standby->start_processing(buffers_.get_watermark(index));
  grant_lease(index, std::move(track.standby));
  return true;
}

void LeaseTable::maintain_standby(TrackIndex index) {
  Track& track = tracks_[index];
  if (track.standby && !get_pool(index).is_healthy(track.standby->get_processor())) track.standby = nullptr;
  if (track.current) offer_standby(index, false);
}

void LeaseTable::offer_standby(TrackIndex index, bool is_failover) {
  Track& track = tracks_[index];
  if (track.standby || get_time() < track.next_standby_time) return;
  track.next_standby_time = get_time() + standby_retry_delay;
  const std::array excluded{track.current->get_node()};
  const std::vector<NodeId> siblings = list_sibling_processors(index);
  ProcessorHandle processor =
      get_pool(index).choose_processor({.cost_microcores = get_config(index).cost_microcores,
                                        .is_failover = is_failover,
                                        .allows_suspect = false,
                                        .excluded = excluded,
                                        .avoided = siblings});
  if (processor != nullptr) track.standby = offer_lease(index, std::move(processor), is_failover);
}

void LeaseTable::start_hedge(TrackIndex index) {
  Track& track = tracks_[index];
  const Position watermark = buffers_.get_watermark(index);
  if (track.has_hedge() || !track.has_accepted_lease || watermark == buffers_.get_input_end(index)) return;
  offer_standby(index, true);
  if (!track.standby) return;
  ++context_.counters.hedge_count;
  track.standby->start_processing(watermark);
  pending_tracks_ |= 1U << index;
}

bool LeaseTable::replace_lease(TrackIndex index, bool allows_suspect) {
  if (promote_standby(index)) return true;
  Track& track = tracks_[index];
  std::vector<NodeId> excluded = track.excluded;
  if (track.current) excluded.push_back(track.current->get_node());
  const std::vector<NodeId> siblings = list_sibling_processors(index);
  const bool is_inherited = !track.has_accepted_lease && track.passthrough_reason == FallbackReason::none;
  const PlacementRequest request{
      .cost_microcores = get_config(index).cost_microcores,
      .is_failover = !is_new_track(index),
      .allows_suspect = allows_suspect,
      .previous_holder = is_inherited ? state_.get_lease(index).processor : NodeId::none,
      .excluded = excluded,
      .avoided = siblings};
  ProcessorHandle processor = get_pool(index).choose_processor(request);
  if (processor == nullptr) return false;

  if (track.has_accepted_lease) ++context_.counters.failover_count;
  auto assignment = offer_lease(index, std::move(processor), request.is_failover);
  assignment->start_processing(buffers_.get_watermark(index));
  grant_lease(index, std::move(assignment));
  return true;
}

void LeaseTable::handle_lease_end(TrackIndex index, std::string cause) {
  Track& track = tracks_[index];
  track.current = nullptr;
  track.successor = nullptr;
  track.last_failure = std::move(cause);
  if (!needs_processor(index) || replace_lease(index, true)) return;
  track.standby = nullptr;
  track.excluded.clear();
  track.next_offer_time = get_time() + (track.has_accepted_lease ? offer_retry_delay : 0us);
  if (get_pool(index).is_exhaustion_certain() && track.passthrough_reason == FallbackReason::none) {
    track.passthrough_reason = FallbackReason::no_processor;
    pending_tracks_ |= 1U << index;
  }
}

void LeaseTable::handle_link_down(NodeId processor, LinkLoss loss) {
  for (size_t index = 0; index < tracks_.size(); ++index) {
    Track& track = tracks_[index];
    if (track.standby && track.standby->get_node() == processor) track.standby = nullptr;
    if (track.successor && track.successor->get_node() == processor) {
      if (track.successor->get_first_position()) {
        handle_lease_end(index, "the target of a planned move failed");
      } else {
        track.successor = nullptr;
      }
    }
    if (!track.current || track.current->get_node() != processor) continue;
    if (loss == LinkLoss::closed) {
      handle_lease_end(index, "connection closed");
    } else {
      tick_track(index);
    }
  }
}

void LeaseTable::maintain_lease(TrackIndex index, Instant now) {
  Track& track = tracks_[index];
  if (!track.current) {
    if (now >= track.next_offer_time) handle_lease_end(index, track.last_failure);
    return;
  }

  // Without a better processor, a silent or slow one keeps the lease: it may recover before the deadline.
  ProcessorView& processor = track.current->get_processor();
  if (!processor.is_up()) {
    track.last_failure = "processor silent";
    replace_lease(index, true);
  } else if (track.current->is_stalled(get_config(index).stage.max_latency, now)) {
    get_pool(index).mark_suspect(processor);
    track.last_failure = "processor slow";
    if (replace_lease(index, false)) ++context_.counters.stall_count;
  } else if (processor.is_quiet()) {
    start_hedge(index);
  } else if (track.successor) {
    if (!track.successor->get_first_position() && now - track.move_start_time > warm_up_timeout) {
      get_pool(index).mark_suspect(track.successor->get_processor());
      track.successor = nullptr;
    }
  } else if (get_pool(index).should_shed(processor) && now - track.move_start_time > offer_retry_delay) {
    start_planned_move(index);
  }
}

void LeaseTable::start_planned_move(TrackIndex index) {
  Track& track = tracks_[index];
  const ProcessorView& holder = track.current->get_processor();
  const std::vector<NodeId> siblings = list_sibling_processors(index);
  ProcessorHandle target = get_pool(index).choose_move_target(
      holder, {.cost_microcores = get_config(index).cost_microcores, .avoided = siblings});
  if (target == nullptr) return;
  track.move_start_time = get_time();
  track.successor = offer_lease(index, std::move(target), holder.is_draining());
  track.successor->start_warming();
  pending_tracks_ |= 1U << index;
}

}  // namespace tracksplit
