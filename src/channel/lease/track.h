#pragma once

#include <deque>

#include "channel/budget/work_budget.h"
#include "channel/lease/fallback_schedule.h"
#include "channel/lease/lane_deficit.h"
#include "channel/lease/latency_estimator.h"
#include "channel/lease/lease.h"
#include "channel/lease/standing_queue.h"
#include "channel/merge/merge_state.h"

namespace tracksplit {

/// What the lease state machines of one merger share.
struct LeaseEnvironment {
  PerSource<ProcessorPlacement*> placements;
  const LeaseTiming& timing;
  LeaseTotals& counters;
  LeaseEffects& effects;
  WorkBudget& budget;
};

/// A change of a track's processor, kept for operators.
struct LeaseMove {
  TrackIndex track = 0;
  NodeId from = NodeId::none;
  NodeId to = NodeId::none;
  std::string reason;
  Instant time;
};

class Track;

/// What the tracks of one channel share during one term.
struct TrackContext : LeaseEnvironment {
  ChannelId channel = ChannelId::none;
  const MergeState& state;
  Epoch last_epoch;
  /// When each undecided unit was admitted.
  PerSource<SlidingWindow<Instant, Position>> admission_times;
  const std::vector<Track>& tracks;
  std::deque<LeaseMove> recent_moves;
  /// The entries that this term has inherited are committed.
  bool is_term_committed = false;
  ChannelRank rank{};
  /// Of the latest unit of either source, or the start of the term.
  Instant last_admission_time;

  /// A lossy takeover precedes this term, so the broadcast is under way even if the log has no unit.
  bool follows_cut() const { return !state.get_takeovers().cuts.empty(); }
};

/// The holder is the lease of the track's latest grant. The candidate is a second lease, with a higher epoch,
/// whose results count only once it is granted.
enum class TrackState : uint8_t {
  /// No lease: no processor has capacity, or a retry is not due.
  unassigned,
  /// Only a candidate, which has not yet delivered the unit at the watermark.
  starting,
  /// A healthy holder. A candidate is its standby or duplicate.
  serving,
  /// The holder is silent or late, and a candidate processes the same units.
  hedging,
  /// The holder is healthy, and hands over to the candidate once that is warm and has caught up.
  moving,
  /// Every unit is decided, or the channel lacks the track's source.
  finished,
};

inline const char* get_state_name(TrackState state) {
  constexpr std::array names{"unassigned", "starting", "serving", "hedging", "moving", "finished"};
  return names.at(to_integer(state));
}

/// The state machine of one track's leases. It performs no I/O: events and the time go in, and LeaseEffects
/// come out. One rule covers every change of processor: a candidate is granted the track when it has the
/// result at the watermark, and the holder is gone, failing or leaving. Units that are due meanwhile fall
/// back, which does not disturb the candidate.
class Track {
 public:
  /// Resumes the leases that the log names. `pending_span` is the source time of the undecided units.
  Track(TrackContext& context, TrackIndex index, Duration pending_span, Instant now);

  void handle_message(NodeId processor, WorkResult message, Instant now);
  void handle_message(NodeId processor, const LeaseAccepted& message, Instant now);
  void handle_message(NodeId processor, const LeaseRefused& message, Instant now);
  void handle_message(NodeId processor, const LeaseWarm& message, Instant now);
  void handle_disconnect(NodeId processor, Instant now);
  void handle_tick(Instant now);
  /// Sends the available input. Returns false if some must wait for its link.
  bool send_input(Instant now);
  /// Decides the available units before `end_time` as fallback, and starts a new lease after them.
  void skip_units_before(SourceTime end_time, Instant now);
  /// Leaves the holder to the next leader. No call may follow.
  void detach_leases();

  /// Viewers of an earlier generation are waiting, so the first units cannot take a slow stage's whole
  /// latency. A bursty stage is unlikely to answer in that time at all.
  void mark_continuation() {
    if (get_watermark() < Position{lane_.count})
      schedule_.set_inherited_delay(
          0us, is_bursty() ? LeaseTiming::downstream_margin : LeaseTiming::max_stall / 3);
  }
  /// A new leader dates a unit later if a faster track waits for it too. The output has been waiting since
  /// the earlier time, so the delay must not count from the later one.
  void limit_inherited_delay(Instant now) {
    if (get_watermark() < buffers_.get_units()[source_].get_end())
      schedule_.limit_inherited_delay(now - get_admission_time(get_watermark()));
  }
  void adopt_first_delay(const Track& sibling) { schedule_.adopt_first_delay(sibling.schedule_); }
  /// The decisions before the previous call are committed.
  void advance_committed_end() { committed_end_ = std::exchange(next_committed_end_, get_resume_position()); }
  /// A track with viewers runs a duplicate where capacity is idle.
  void set_viewer_count(uint32_t viewer_count) { viewer_count_ = viewer_count; }

  Duration get_declared_delay() const { return schedule_.get_declared_delay(); }
  /// Its stage may hold units for seconds, as for a sentence. Earlier latencies then predict nothing, so only
  /// the declared latency and the processor's heartbeats show a failure.
  bool is_bursty() const {
    return has_sentences() ||
           (source_ == Source::audio && config_.stage.max_latency > LeaseTiming::max_steady_latency);
  }
  /// One of the tracks before it is bursty.
  bool has_bursty_input() const { return has_bursty_input_; }
  Duration get_peak_latency() const { return latency_.get_peak_latency(); }
  TrackState get_state() const { return state_; }
  const Lease* get_holder() const { return holder_.get(); }
  const Lease* get_candidate() const { return candidate_.get(); }
  /// The lease that is expected to hold the track next, or null.
  const Lease* get_successor() const { return state_ == TrackState::serving ? nullptr : candidate_.get(); }
  bool has_duplicate() const { return candidate_ && candidate_->get_reservation() == Reservation::duplicate; }
  /// When a tick would start a hedge, unless a result arrives first.
  Instant get_hedge_time() const;
  /// No processor has accepted it or reported a stage error, and no unit has arrived.
  bool is_new() const;
  /// No unit has arrived, and no lease could process one yet.
  bool delays_start() const;
  /// Why its units fall back now, or none.
  FallbackReason get_fallback_reason() const { return fallback_reason_; }
  FallbackReason get_last_fallback_reason() const { return last_fallback_reason_; }
  uint64_t get_fallback_count() const { return fallback_count_; }
  const std::string& get_last_lease_end() const { return last_lease_end_; }
  /// For a track of the pending ParameterChange; empty while it is still trying.
  std::optional<ParameterResult> find_parameter_result() const;

 private:
  /// What is wrong with the holder, from weak evidence to strong.
  enum class Symptom : uint8_t { none, suspected, late, lagging, silent };
  /// Why a healthy holder is replaced: its processor should shed load, the lane's frames queue there, or a
  /// costlier track needs its capacity.
  enum class MoveReason : uint8_t { none, shedding, queueing, displacement };
  struct Target {
    ProcessorHandle processor;
    Eviction eviction = Eviction::none;
  };

  ProcessorPlacement& get_placement() const { return *context_.placements[config_.source]; }
  /// Includes the decisions that the caller has yet to apply.
  Position get_watermark() const { return std::max(buffers_.get_watermark(index_), decided_end_); }
  /// The first unit after the last decision. For a lane, the frames up to the watermark are not its own.
  Position get_resume_position() const;
  /// Its results are one bitstream, which another lease can continue only from a keyframe.
  bool is_renderer() const { return index_ == video_track; }
  /// Two of its leases may answer differently, so a candidate can take over only at its own first position.
  bool has_sentences() const { return config_.stage.has_sentences(); }
  /// Starting a slow stage costs more than its frames lose in a queue.
  bool is_movable_lane() const { return config_.lane && !is_slow_to_start_; }
  Instant get_admission_time(Position position) const { return context_.admission_times[source_][position]; }
  Lease* find_lease(NodeId processor, const LeaseKey& key) const;

  // Judging leases: track_health.cpp
  Duration get_hedge_margin() const;
  /// The nominal time between two results.
  Duration get_result_interval() const;
  Instant get_late_time(const Lease& lease, Instant now) const;
  bool is_connecting(const ProcessorView& processor, Instant now) const;
  Symptom diagnose_holder(Instant now) const;
  /// Returns where the holder's input stops while an optional move is on time, so that no frame is analysed
  /// twice.
  std::optional<Position> find_holder_input_end(Instant now) const;
  /// The holder has no symptom, and no backlog either.
  bool is_holder_on_time(Instant now) const;
  bool is_lagging(const Lease& lease, Instant now) const;
  /// Of a candidate's first result, after the holder's stage has hung.
  Duration compute_first_result_timeout() const;
  /// When the unit at the watermark falls back.
  Instant get_fallback_time(Instant now) const;
  /// Returns the first undecided unit that a lease that starts now can process before it falls back.
  Position choose_first_position(Instant now) const;

  // Deciding units: track_decisions.cpp
  void decide_results(Instant now);
  /// Until its first result, a new leader of a slide show has only the declared latency as the video's delay.
  /// That must not stall the output while no processor works on the frame.
  void limit_assumed_delay(Instant now);
  void decide_fallbacks(Instant now);
  void log_fallback(FallbackReason reason);
  /// True if the candidate's result at the watermark is preferred to the holder's: the holder is leaving or
  /// behind, and a change here needs no reference frames.
  bool is_at_cutover(Instant now) const;
  /// True if its first result was not used, so that it can take over only at a keyframe, or never.
  bool is_candidate_passed() const;
  bool is_candidate_awaited(Instant now) const;
  /// Returns where the candidate's results must start for it to take over at the watermark, if it can.
  std::optional<Position> find_candidate_start();
  void grant_candidate(Position start, Instant now);
  void log_candidate();

  // Changing parameters: track_parameters.cpp
  /// Null unless a change is pending for this track, and its stage has not rejected it.
  const ParameterChange* find_parameter_change() const;
  bool has_outdated_parameters(const Lease& lease) const;
  /// Its leases fail and its units fall back, so a lease with untried parameters can lose nothing.
  bool is_stage_failing() const { return !holder_ && is_last_decision_fallback_ && retry_delay_ > 0us; }
  /// Does nothing unless `lease` has the parameters of the latest change.
  void mark_parameters_proven(const Lease& lease);
  /// A lease with the pending parameters has answered a unit.
  bool has_proven_parameters() const;
  bool have_other_tracks_proven_parameters() const;
  /// False while the candidate has parameters that another track of their change may still reject, or has.
  bool may_grant_candidate() const;
  /// True if the candidate's parameters were withdrawn, or if pending ones may repair its stage.
  bool has_unusable_candidate_parameters() const;
  TrackConfig get_offered_config() const;
  void start_parameter_move(Instant now);
  /// Returns the holder's processor, which then accepts the lease with the new parameters however full it is.
  ProcessorHandle share_holder_reservation();
  /// Does nothing unless `version` is that of the pending change.
  void reject_parameters(uint32_t version, std::string reason);

  // Freeing capacity in a full pool: track_eviction.cpp
  /// For a request that fits on no processor as it is. The target's processor may be null.
  Target choose_full_processor(const PlacementRequest& request, Instant now);
  /// True if a later choose_full_processor() is likely to succeed, so that units need not fall back yet.
  bool expects_eviction(Instant now) const;
  /// True for a candidate without input whose processor will not have capacity for it.
  bool is_candidate_blocked(Instant now) const;

  // Changing state: track.cpp
  std::unique_ptr<Lease> resume_lease(Epoch epoch, NodeId node, std::optional<Position> watermark,
                                      Instant now);
  /// Units that a bursty stage has held get the time for a failover on this track, too.
  void observe_input(Instant now);
  /// A sentence that outlasts the declared latency, as when the publisher stalls in it, is no failure.
  void split_long_sentences(Instant now);
  void supervise_holder(Instant now);
  void supervise_candidate(Instant now);
  void start_hedge(Symptom symptom, Instant now);
  void cancel_hedge();
  void start_move(MoveReason reason, Instant now);
  void prepare_move_target();
  void maintain_standby(Instant now);
  /// Ensures a candidate that processes the undecided units. Returns false if no processor has capacity.
  bool start_successor(Instant now);
  /// Replaces the candidate, unless no processor has capacity. For a move, the new one must improve on the
  /// holder.
  bool offer_candidate(Reservation reservation, Instant now, MoveReason move_reason = MoveReason::none);
  void end_holder(std::string cause, Instant now);
  void end_candidate();
  void find_processor(Instant now);
  /// A duplicate is lost or preempted when a processor fails. Its next replay must not delay the failovers.
  void delay_next_duplicate(Instant now);
  void delay_next_offer(Instant now);

  TrackContext& context_;
  const TrackBuffers& buffers_;
  const TrackConfig& config_;
  TrackIndex index_;
  Source source_;
  Lane lane_;
  TrackState state_ = TrackState::unassigned;
  FallbackReason fallback_reason_ = FallbackReason::none;
  FallbackReason last_fallback_reason_ = FallbackReason::none;
  bool is_last_decision_fallback_ = false;
  /// The last decision is in the middle of a sentence.
  bool is_sentence_open_ = false;
  bool has_accepted_lease_ = false;
  bool has_stage_error_ = false;
  bool has_bursty_input_ = false;
  /// An earlier leader has decided units.
  bool is_inherited_ = false;
  /// A new lease would cause a long gap or a fallback, so the track keeps a standby.
  bool is_slow_to_start_ = false;
  std::unique_ptr<Lease> holder_;
  std::unique_ptr<Lease> candidate_;
  Position decided_end_{};
  /// As of the last observe_input().
  Position observed_input_end_{};
  Position committed_end_{};
  Position next_committed_end_{};
  /// Grows with each failed lease, and shrinks with each result.
  Duration retry_delay_{};
  std::optional<Duration> startup_time_;
  /// Set from a hang of the holder's stage until the next grant. A candidate may hang on the same input,
  /// which looks like a start-up. The timeout doubles each time, so that a real start-up completes.
  std::optional<Duration> first_result_timeout_;
  /// Of the holder's latest result.
  Duration holder_latency_ = config_.stage.max_latency;
  LatencyEstimator latency_;
  LaneDeficit deficit_;
  StandingQueue queue_;
  FallbackSchedule schedule_;
  Instant next_hedge_time_;
  /// Until then the holder works through the backlog of a slow predecessor, so it is expected to be late.
  Instant catch_up_end_time_;
  Instant next_offer_time_;
  Instant next_standby_time_;
  /// Since when the track has needed a processor and found none.
  std::optional<Instant> shortage_time_;
  uint32_t viewer_count_ = 0;
  uint64_t fallback_count_ = 0;
  /// Processors that refused or failed since the last accepted offer.
  std::vector<NodeId> excluded_;
  /// The processor of the latest grant, or else the first one that accepted the track.
  NodeId last_node_ = NodeId::none;
  std::string last_lease_end_ = "start of term";
  uint32_t granted_parameters_version_ = 0;
  uint32_t offered_parameters_version_ = 0;
  uint32_t proven_parameters_version_ = 0;
  ParameterResult rejected_parameters_;
};

}  // namespace tracksplit
