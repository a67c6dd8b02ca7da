// How a Track follows a change of its stage's parameters: by a planned move to a lease that has the new ones.

#include "channel/lease/track.h"

namespace tracksplit {

const ParameterChange* Track::find_parameter_change() const {
  const ParameterChange& change = context_.state.get_config().parameter_change;
  const bool is_affected = std::ranges::find(change.tracks, index_) != change.tracks.end();
  return is_affected && change.version != rejected_parameters_.version ? &change : nullptr;
}

bool Track::has_outdated_parameters(const Lease& lease) const {
  // A merger that has restarted may not have learned of the latest change yet.
  if (lease.get_parameters_version() > context_.state.get_config().parameter_change.version) return false;
  const ParameterChange* change = find_parameter_change();
  return lease.is_accepted() && lease.get_parameters_version() !=
                                    (change != nullptr ? change->version : config_.stage.parameters_version);
}

void Track::mark_parameters_proven(const Lease& lease) {
  const uint32_t version = lease.get_parameters_version();
  if (version != 0 && version == context_.state.get_config().parameter_change.version)
    proven_parameters_version_ = version;
}

bool Track::has_proven_parameters() const {
  const ParameterChange* change = find_parameter_change();
  return state_ == TrackState::finished ||
         (change != nullptr && change->version == proven_parameters_version_);
}

bool Track::have_other_tracks_proven_parameters() const {
  return std::ranges::all_of(context_.state.get_config().parameter_change.tracks, [this](TrackIndex index) {
    return index == index_ || context_.tracks.at(index).has_proven_parameters();
  });
}

bool Track::may_grant_candidate() const {
  const uint32_t version = candidate_->get_parameters_version();
  if (version != context_.state.get_config().parameter_change.version ||
      version == config_.stage.parameters_version || version == granted_parameters_version_) {
    return true;
  }
  return find_parameter_change() != nullptr && have_other_tracks_proven_parameters();
}

bool Track::has_unusable_candidate_parameters() const {
  if (find_parameter_change() == nullptr) return !may_grant_candidate();
  return is_stage_failing() && !candidate_->is_ready() && has_outdated_parameters(*candidate_);
}

TrackConfig Track::get_offered_config() const {
  TrackConfig config = config_;
  // A failover must not depend on parameters that no lease has run with yet.
  const ParameterChange* change = find_parameter_change();
  if (change != nullptr &&
      (state_ == TrackState::moving || granted_parameters_version_ == change->version || is_stage_failing()))
    change->apply_to(config.stage);
  return config;
}

void Track::start_parameter_move(Instant now) {
  if (now < next_offer_time_ || (has_proven_parameters() && !have_other_tracks_proven_parameters())) return;
  next_offer_time_ = now + LeaseTiming::offer_interval;
  state_ = TrackState::moving;
  if (offer_candidate(Reservation::failover, now)) return prepare_move_target();
  state_ = TrackState::serving;
}

ProcessorHandle Track::share_holder_reservation() {
  if (holder_->get_processor().is_draining()) return nullptr;
  holder_->set_leaving(true);
  return get_placement().find_processor(holder_->get_node());
}

void Track::reject_parameters(uint32_t version, std::string reason) {
  const ParameterChange* change = find_parameter_change();
  if (change != nullptr && change->version == version) rejected_parameters_ = {version, std::move(reason)};
}

std::optional<ParameterResult> Track::find_parameter_result() const {
  const ParameterChange* change = find_parameter_change();
  if (change == nullptr) return rejected_parameters_;
  // A program shows that it accepts its parameters only by answering a unit.
  if (buffers_.get_input_end(index_) == Position{})
    return ParameterResult{change->version, "the stage has had no input yet"};
  if (state_ == TrackState::unassigned && fallback_reason_ == FallbackReason::no_processor)
    return ParameterResult{change->version, "no processor runs the stage"};
  if (!holder_ || !holder_->is_ready() || holder_->get_parameters_version() != change->version)
    return std::nullopt;
  return ParameterResult{change->version};
}

}  // namespace tracksplit
