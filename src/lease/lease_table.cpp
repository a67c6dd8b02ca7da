#include "lease/lease_table.h"

#include <algorithm>
#include <bit>

#include "core/checksum.h"

namespace tracksplit {
namespace {

/// Time for one failover: detection, a new grant, the replay and the repeated work.
constexpr Duration failover_budget = 800ms;
/// Lets a stage process a unit that its upstream stage passed through at the last moment.
constexpr Duration downstream_margin = 100ms;
/// However long its stage may take, a track that has no reachable processor must resume within 2 s.
constexpr Duration max_unserved_time = 1200ms;
/// Each failed attempt holds the output for a failover budget, so attempts become rarer.
constexpr Duration min_failure_retry_delay = 500ms;
constexpr Duration max_failure_retry_delay = 8s;

bool matches_lease(const Assignment* assignment, NodeId processor, const LeaseKey& lease) {
  return assignment != nullptr && assignment->get_epoch() == lease.epoch &&
         assignment->get_node() == processor;
}

}  // namespace

LeaseTable::LeaseTable(LeaseContext& context, ChannelId channel, Term term, const MergeState& state,
                       std::function<void(Record)> append)
    : context_(context),
      channel_(channel),
      last_epoch_{.term = term},
      state_(state),
      buffers_(state.get_buffers()),
      append_(std::move(append)),
      tracks_(state.get_config().tracks.size()) {
  for (const Source source : all_sources) {
    admission_times_[source] = SlidingWindow<Instant>(buffers_.get_min_watermark(source));
  }
  for (size_t index = 0; index < tracks_.size(); ++index) {
    const TrackConfig& config = get_config(index);
    const Duration upstream =
        config.input ? tracks_[*config.input].deadline_delay + downstream_margin : failover_budget;
    tracks_[index].deadline_delay = upstream + config.stage.max_latency;
    (config.input ? tracks_[*config.input].downstream_tracks : source_readers_[config.source]) |= 1U << index;
    if (config.input) upstream_tracks_ |= 1U << *config.input;
  }
}

void LeaseTable::prefetch_tracks(TrackSet tracks, size_t depth) const {
  for (; tracks != 0; tracks &= tracks - 1) {
    const auto index = static_cast<TrackIndex>(std::countr_zero(tracks));
    const Track& track = tracks_[index];
    if (depth == 0) {
      prefetch_object(track);
    } else if (track.current && depth == 1) {
      prefetch_object(*track.current);
      buffers_.prefetch_track(index);
    } else if (track.current) {
      track.current->prefetch_members();
    }
  }
}

bool LeaseTable::needs_processor(TrackIndex index) const {
  const Source source = get_config(index).source;
  return state_.get_config().request.rates[source].is_present() &&
         !(state_.get_input().is_ended &&
           buffers_.get_watermark(index) == buffers_.get_units()[source].get_end());
}

bool LeaseTable::is_new_track(TrackIndex index) const {
  return !tracks_[index].has_accepted_lease && buffers_.get_units()[get_config(index).source].get_end() == 0;
}

bool LeaseTable::is_started() const {
  for (size_t index = 0; index < tracks_.size(); ++index) {
    if (needs_processor(index) && is_new_track(index)) return false;
  }
  return true;
}

std::optional<Source> LeaseTable::find_exhausted_pool() const {
  for (size_t index = 0; index < tracks_.size(); ++index) {
    if (is_new_track(index) && tracks_[index].passthrough_reason == FallbackReason::no_processor) {
      return get_config(index).source;
    }
  }
  return std::nullopt;
}

void LeaseTable::start_passthrough(TrackIndex index, FallbackReason reason) {
  Track& track = tracks_[index];
  track.passthrough_reason = reason;
  track.excluded.clear();
  if (track.current) {
    get_pool(index).mark_suspect(track.current->get_processor());
    track.next_offer_time = get_time() + track.retry_delay;
    track.retry_delay = std::clamp(2 * track.retry_delay, min_failure_retry_delay, max_failure_retry_delay);
  }
  track.release_assignments();
  // All waiting units go together, so that the next lease starts with fresh ones and a full budget.
  decide_fallbacks(index);
}

void LeaseTable::decide_fallbacks(TrackIndex index) {
  Track& track = tracks_[index];
  while (buffers_.get_watermark(index) < buffers_.get_input_end(index)) {
    track.last_fallback_reason = track.passthrough_reason;
    ++track.fallback_count;
    pending_tracks_ |= track.downstream_tracks;
    ++context_.counters.fallback_count;
    append_(DecisionRecord{.track = index,
                           .fallback_reason = track.passthrough_reason,
                           .position = buffers_.get_watermark(index)});
  }
}

bool LeaseTable::is_standby(NodeId processor, const LeaseKey& lease) const {
  return lease.track < tracks_.size() && matches_lease(tracks_[lease.track].standby.get(), processor, lease);
}

Assignment* LeaseTable::find_assignment(NodeId processor, const LeaseKey& lease) {
  if (lease.track >= tracks_.size()) return nullptr;
  for (Assignment* assignment : {tracks_[lease.track].current.get(), tracks_[lease.track].successor.get()}) {
    if (matches_lease(assignment, processor, lease)) return assignment;
  }
  return nullptr;
}

void LeaseTable::handle(NodeId processor, WorkResult message) {
  if (is_standby(processor, message.lease) && tracks_[message.lease.track].has_hedge()) {
    Track& track = tracks_[message.lease.track];
    track.last_failure = "processor silent";
    // Otherwise this result is dropped, and the hedge could never supply it again.
    if (!promote_standby(message.lease.track)) track.standby = nullptr;
  }
  Assignment* assignment = find_assignment(processor, message.lease);
  if (assignment == nullptr) {
    ++context_.counters.fenced_result_count;
    return;
  }
  const TrackIndex index = message.lease.track;
  const bool lacks_keyframe = index == video_track && message.position == assignment->get_first_position() &&
                              (message.flags & unit_flags::keyframe) == 0;
  if (lacks_keyframe || message.payload.size() > max_payload_size ||
      compute_checksum(message.payload) != message.checksum) {
    return handle(processor, LeaseRefused{message.lease, true, "the stage returned an invalid result"});
  }
  assignment->store_result(std::move(message), get_time());
  decide_results(index);
}

void LeaseTable::decide_results(TrackIndex index) {
  Track& track = tracks_[index];
  while (true) {
    if (track.successor && track.successor->get_first_position() == buffers_.get_watermark(index)) {
      ++context_.counters.planned_move_count;
      track.last_failure = track.current->get_processor().is_draining() ? "drain" : "imbalance";
      grant_lease(index, std::move(track.successor));
    }
    std::optional<WorkResult> result = track.current->take_next_result();
    if (!result) return;
    // A hedge can take over only at its first position.
    if (track.has_hedge()) track.standby = nullptr;
    pending_tracks_ |= track.downstream_tracks;
    track.passthrough_reason = FallbackReason::none;
    // A lease must work for a while before the next failure counts as a first one again.
    track.retry_delay -= std::min<Duration>(track.retry_delay, 10ms);
    append_(DecisionRecord{.track = index,
                           .flags = static_cast<uint8_t>(result->flags & unit_flags::stage_result),
                           .checksum = result->checksum,
                           .position = result->position,
                           .epoch = result->lease.epoch,
                           .payload = std::move(result->payload)});
  }
}

void LeaseTable::handle(NodeId processor, const LeaseAccepted& message) {
  if (find_assignment(processor, message.lease) == nullptr) return;
  Track& track = tracks_[message.lease.track];
  if (is_new_track(message.lease.track)) track.passthrough_reason = FallbackReason::none;
  track.has_accepted_lease = true;
  track.excluded.clear();
}

void LeaseTable::handle(NodeId processor, const LeaseRefused& message) {
  if (is_standby(processor, message.lease)) return tracks_[message.lease.track].standby.reset();
  const Assignment* assignment = find_assignment(processor, message.lease);
  if (assignment == nullptr) return;
  const TrackIndex index = message.lease.track;
  Track& track = tracks_[index];
  if (assignment == track.successor.get()) {
    // After the cutover the current lease no longer tracks its results.
    if (!assignment->get_first_position()) return track.successor.reset();
  } else if (message.is_stage_error && track.retry_delay > 0us) {
    // The stage has failed before, so the cause is probably the input and not the node.
    track.last_failure = message.reason;
    return start_passthrough(index, FallbackReason::stage_error);
  }
  if (message.is_stage_error) track.retry_delay = std::max(track.retry_delay, min_failure_retry_delay);
  track.excluded.push_back(processor);
  handle_lease_end(index, message.reason);
}

void LeaseTable::handle(NodeId processor, const LeaseWarm& message) {
  Assignment* assignment = find_assignment(processor, message.lease);
  if (assignment == nullptr || assignment->get_first_position()) return;
  const TrackIndex index = message.lease.track;
  assignment->start_processing(buffers_.get_input_end(index));
  tracks_[index].current->stop_processing(buffers_.get_input_end(index));
  pending_tracks_ |= 1U << index;
  decide_results(index);
}

bool LeaseTable::scatter() {
  for (const Source source : all_sources) {
    auto& times = admission_times_[source];
    while (times.get_end() < buffers_.get_units()[source].get_end()) {
      times.push_back(get_time());
      pending_tracks_ |= source_readers_[source];
    }
  }
  // Upstream tracks come first, so a fallback reaches the downstream tracks within this pass.
  for (size_t index = 0; index < tracks_.size() && (pending_tracks_ >> index) != 0; ++index) {
    if ((pending_tracks_ & (1U << index)) != 0 && scatter_track(index)) pending_tracks_ &= ~(1U << index);
  }
  return pending_tracks_ == 0;
}

bool LeaseTable::scatter_track(TrackIndex index) {
  Track& track = tracks_[index];
  if (!track.current) {
    if (track.passthrough_reason != FallbackReason::none) decide_fallbacks(index);
    return true;
  }
  const Source source = get_config(index).source;
  const auto& units = buffers_.get_units()[source];
  const Position input_end = buffers_.get_input_end(index);
  bool is_complete = true;

  // A warming successor does not hold the buffers back; one that falls behind them is abandoned.
  if (track.successor && track.successor->get_next_position() < units.get_first()) {
    if (track.successor->get_first_position()) {
      handle_lease_end(index, "slow planned move");
      return false;
    }
    track.successor = nullptr;
  }
  if (track.successor) {
    is_complete = track.successor->send_input(buffers_, input_end, get_time());
    if (is_complete) track.successor->send_probe();
  }
  if (track.current->get_next_position() < units.get_first()) {
    handle_lease_end(index, "slow replay");
    return false;
  }

  if (track.standby && track.standby->get_next_position() < units.get_first()) track.standby = nullptr;
  if (track.has_hedge()) is_complete &= track.standby->send_input(buffers_, input_end, get_time());
  if (!track.current->send_input(buffers_, input_end, get_time())) return false;
  // A warm standby stops at the watermark, because a unit that it has decoded can no longer be processed
  // there.
  if (track.standby && !track.has_hedge())
    track.standby->send_input(buffers_, buffers_.get_watermark(index), get_time());
  if (state_.get_input().is_ended && input_end == units.get_end()) track.current->send_flush();
  return is_complete;
}

void LeaseTable::tick() {
  // The end of the stream brings no input, but each lease must be flushed.
  if (state_.get_input().is_ended) pending_tracks_ = get_all_tracks();
  scatter();
  for (size_t index = 0; index < tracks_.size(); ++index) tick_track(index);
  for (const Source source : all_sources) {
    auto& times = admission_times_[source];
    times.drop_before(buffers_.get_min_watermark(source));
  }
}

void LeaseTable::tick_track(TrackIndex index) {
  Track& track = tracks_[index];
  const Instant now = get_time();
  if (!needs_processor(index)) {
    track.release_assignments();
    return;
  }
  if (context_.has_video_standby && index == video_track) maintain_standby(index);

  const Position watermark = buffers_.get_watermark(index);
  const auto& times = admission_times_[get_config(index).source];
  if (track.current && track.current->get_processor().is_up()) track.last_served_time = now;
  if (watermark < buffers_.get_input_end(index) && times.contains(watermark) &&
      now > std::min(times[watermark] + track.deadline_delay,
                     std::max(times[watermark], track.last_served_time) + max_unserved_time)) {
    if (track.current) track.last_failure = "deadline missed";
    start_passthrough(index, track.current ? FallbackReason::deadline : FallbackReason::no_processor);
  }
  maintain_lease(index, now);
}

}  // namespace tracksplit
