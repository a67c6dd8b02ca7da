#pragma once

#include "channel/lease/lease_effects.h"
#include "channel/merge/track_buffers.h"

namespace tracksplit {

/// One epoch of a track on one processor, from the offer to the release: it feeds the input in order and
/// holds the results until they are decided. It performs no I/O.
class Lease {
 public:
  enum class Phase : uint8_t {
    /// The stage starts, and receives no input.
    idle,
    /// Receives decode-only input, and is probed until it keeps up.
    warming,
    /// Processes the units from its first position on.
    processing,
  };

  /// Sends the offer. `effects` must outlive the lease.
  Lease(ProcessorHandle processor, const OfferLease& offer, LeaseEffects& effects, Instant now);
  /// Continues an earlier leader's lease. `request` is sent with the first input, once the processor is up.
  Lease(ProcessorHandle processor, const ResumeLease& request, Lane lane, LeaseEffects& effects, Instant now);
  ~Lease();
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;

  ProcessorView& get_processor() const { return *processor_; }
  NodeId get_node() const { return node_; }
  Epoch get_epoch() const { return key_.epoch; }
  Phase get_phase() const { return phase_; }
  Reservation get_reservation() const { return reservation_.reservation; }
  Instant get_start_time() const { return start_time_; }
  /// The first position that it processes, or can still be told to.
  Position get_first_position() const {
    return phase_ == Phase::processing ? first_position_ : next_position_;
  }
  /// The first position that has not been sent.
  Position get_next_position() const { return next_position_; }
  uint32_t get_parameters_version() const { return parameters_version_; }
  bool has_input() const { return has_input_; }
  /// The lease must move away, because its processor has taken a costlier track.
  bool is_displaced() const {
    return processor_->load && std::ranges::count(processor_->load->displaced, key_) != 0;
  }
  /// The lease has displaced tracks that are not yet handing over, and would delay them if it started now.
  bool is_awaiting_capacity() const;
  bool is_accepted() const { return is_accepted_; }
  /// The stage has finished its start-up.
  bool is_ready() const { return is_ready_; }
  void prefetch_members() const {
    slots_.prefetch_front();
    slots_.prefetch_back();
  }

  /// A resumed lease learns its `parameters_version` only here.
  void mark_accepted(uint32_t parameters_version) {
    is_accepted_ = true;
    parameters_version_ = parameters_version;
  }
  void mark_ready(Instant now);
  void set_expected_ready_time(Instant time) { expected_ready_time_ = time; }
  /// Its stage is still starting, and on its processor has never been fast enough to finish that by `time`.
  bool is_starting_until(Instant time) const { return !is_ready_ && expected_ready_time_ > time; }
  /// Tells the processor, if anything differs from the current reservation.
  void reserve_capacity(Reservation reservation, uint32_t viewer_count, uint64_t cost_microcores);
  /// Tells the processor whether a planned move is taking the track away, so that no merger counts it twice.
  void set_leaving(bool is_leaving, const Lease* successor = nullptr);
  void set_rank(ChannelRank rank);
  void start_warming() { set_phase(Phase::warming); }
  /// Takes a LeaseWarm. Returns false, and probes again, while the stage is still reducing a backlog.
  bool finish_probe(Duration max_round_trip, Instant now);
  /// `first_position` must not have been sent yet. A lane starts at its next own position.
  void start_processing(Position first_position);
  /// Sends ReleaseLease or DetachLease.
  template <class Message>
  void send_end() {
    if (processor_->health != ProcessorHealth::disconnected && !unsent_resume_) send(Message{key_});
  }

  struct Input {
    const TrackBuffers& buffers;
    const TrackConfig& track;
    Position committed_end{};
    Position watermark{};
    Position end{};
    /// No unit follows `end`.
    bool is_final = false;
  };
  /// Sends what the phase allows. Returns false if the rest must wait for the link.
  bool send_input(const Input& input, Instant now);
  /// True if its next input is below `first_buffered_position`.
  bool has_lost_input(Position first_buffered_position) const {
    return has_input_ && next_position_ < first_buffered_position;
  }

  /// Returns the result's latency, unless it is unexpected or has also waited for a start-up or a replay.
  std::optional<Duration> store_result(WorkResult result, Instant now);
  /// Sends PauseLease once, if the lease has all units before `source_end` and still owes a result.
  void announce_pause(Position source_end);
  /// Makes the results that have arrived available although their sentence has not ended, unless the next one
  /// has been outstanding since before `min_send_time`.
  void split_sentence(Instant min_send_time);
  /// Null unless this result, all earlier ones and the rest of its sentence have arrived.
  DecisionRecord* find_result(Position position) {
    return position >= slots_.get_first() && position < result_end_ ? &slots_[position].result : nullptr;
  }
  /// Returns the latest keyframe up to `position`, if the results from there to it fit into one record.
  std::optional<Position> find_keyframe(Position position);
  void drop_results_before(Position position) {
    slots_.drop_before(std::min({position, result_end_, slots_.get_end()}));
  }
  /// True if the unit at `position` was sent with a picture that its result must not show.
  bool is_withheld(Position position) const {
    return slots_.contains(position) && slots_[position].is_withheld;
  }

  /// When the oldest unit without a result, or the probe, was sent.
  std::optional<Instant> find_oldest_send_time() const {
    return slots_.contains(result_end_) ? slots_[result_end_].send_time : probe_time_;
  }
  Instant get_last_send_time() const { return last_send_time_; }
  Instant get_last_progress_time() const { return last_progress_time_; }
  /// True if it is ready and further behind than `max_age`, not counting a backlog that it is reducing.
  bool is_lagging(Duration max_age, Instant now) const;
  /// True if it has results, and their latency has stopped falling.
  bool has_steady_latency(Instant now) const;

 private:
  struct Slot {
    Instant send_time;
    bool is_withheld = false;
    /// Has the zero epoch until it arrives.
    DecisionRecord result;
  };

  template <class Message>
  void send(Message message) {
    effects_.messages.push_back({processor_.get(), std::move(message)});
  }
  void update_reservation(const ReserveLease& request);
  void set_phase(Phase phase);
  void end_last_sentence();
  void attach_analysis(const Input& input, Work& work) const;

  LeaseEffects& effects_;
  ProcessorHandle processor_;
  NodeId node_;
  LeaseKey key_;
  Lane lane_;
  Phase phase_ = Phase::idle;
  bool is_accepted_ = false;
  bool is_ready_ = false;
  Instant expected_ready_time_ = Instant::min();
  bool has_input_ = false;
  bool is_flushed_ = false;
  bool is_displacing_ = false;
  uint32_t parameters_version_ = 0;
  Position next_position_{};
  Position first_position_{};
  /// The value of `next_position_` at the last PauseLease.
  Position paused_position_{};
  /// The first position of `lane_` without a result.
  Position arrival_end_{};
  /// The same, but not beyond the start of an incomplete sentence.
  Position result_end_{};
  /// The first position that was sent after the first result.
  Position first_sampled_position_ = std::numeric_limits<Position>::max();
  SlidingWindow<Slot, Position> slots_;
  Instant last_send_time_;
  Instant last_progress_time_;
  /// What remains of the backlog that built up during the start-up.
  Duration backlog_allowance_{};
  /// As of the last time at which a result's latency was clearly below the earlier ones.
  Duration lowest_latency_ = Duration::max();
  Instant latency_reduction_time_ = Instant::max();
  std::optional<Instant> probe_time_;
  std::unique_ptr<ResumeLease> unsent_resume_;
  Duration last_probe_round_trip_ = Duration::max();
  Instant start_time_;
  ReserveLease reservation_;
};

}  // namespace tracksplit
