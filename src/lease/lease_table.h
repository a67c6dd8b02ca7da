#pragma once

#include <deque>

#include "lease/assignment.h"
#include "merge/merge_state.h"

namespace tracksplit {

/// Monotonic totals over all channels that a merger has led.
struct LeaseTotals {
  uint64_t fenced_result_count = 0;
  uint64_t fallback_count = 0;
  uint64_t failover_count = 0;
  uint64_t stall_count = 0;
  uint64_t hedge_count = 0;
  uint64_t planned_move_count = 0;
};

struct LeaseContext {
  Runtime& runtime;
  PerSource<ProcessorPool*> pools;
  /// See MergerOptions::has_video_standby.
  bool has_video_standby = false;
  LeaseTotals counters;
};

/// A change of a track's processor, kept for operators.
struct LeaseMove {
  TrackIndex track = 0;
  NodeId from = NodeId::none;
  NodeId to = NodeId::none;
  std::string reason;
  Instant time;
};

/// The leases of one channel during one term: scatters input, gathers results, replaces failed processors and
/// enforces deadlines. Granting and checking an epoch in this one place leaves no window for a stale result.
class LeaseTable {
 public:
  using TrackSet = uint32_t;
  static_assert(max_track_count <= std::numeric_limits<TrackSet>::digits);

  struct Track {
    std::unique_ptr<Assignment> current;
    /// The target of a planned move. It takes over at its first position.
    std::unique_ptr<Assignment> successor;
    /// Takes over when `current` fails. Every grant releases it, so its epoch is always above the current
    /// one. A warm standby receives the decided units as decode-only input. A hedge, which starts when the
    /// current processor goes quiet, also processes the undecided ones, and takes over if it delivers first.
    std::unique_ptr<Assignment> standby;
    Instant next_standby_time;
    /// Processors that refused or failed since the last accepted offer.
    std::vector<NodeId> excluded;
    Instant next_offer_time;
    /// When its lease was last held by a reachable processor.
    Instant last_served_time;
    /// Set after a lease has missed a deadline or failed in its stage; the next such failure waits longer.
    Duration retry_delay{};
    Instant move_start_time;
    bool has_accepted_lease = false;
    /// Units fall back at once for this reason while the track has no lease.
    FallbackReason passthrough_reason = FallbackReason::none;
    FallbackReason last_fallback_reason = FallbackReason::none;
    uint64_t fallback_count = 0;
    /// From admission at the leader to the deadline.
    Duration deadline_delay{};
    /// One bit per track that reads this one.
    TrackSet downstream_tracks = 0;
    std::string last_failure = "start of term";

    bool has_hedge() const { return standby && standby->get_first_position(); }
    void release_assignments() {
      current = nullptr;
      successor = nullptr;
      standby = nullptr;
    }
  };

  /// `append` logs a record and applies it to `state` before it returns.
  LeaseTable(LeaseContext& context, ChannelId channel, Term term, const MergeState& state,
             std::function<void(Record)> append);

  /// Starts the deadlines of newly logged units and sends all available input. Returns false if a replay is
  /// waiting for its link.
  bool scatter();
  void tick();

  /// Starts loading the state of `tracks`. Each depth, from 0 to 2, follows the pointers of the one before.
  void prefetch_tracks(TrackSet tracks, size_t depth) const;
  /// The tracks whose state a result of track `index` may change.
  TrackSet get_dependent_tracks(TrackIndex index) const {
    const TrackSet track = index < tracks_.size() ? 1U << index : 0;
    return (upstream_tracks_ & track) != 0 ? get_all_tracks() & ~(1U << video_track) : track;
  }
  TrackSet get_source_readers(Source source) const { return source_readers_[source]; }
  TrackSet get_all_tracks() const { return ~TrackSet{0} >> (max_track_count - tracks_.size()); }

  void handle(NodeId processor, WorkResult message);
  void handle(NodeId processor, const LeaseAccepted& message);
  void handle(NodeId processor, const LeaseRefused& message);
  void handle(NodeId processor, const LeaseWarm& message);
  void handle_link_down(NodeId processor, LinkLoss loss);

  const std::vector<Track>& get_tracks() const { return tracks_; }
  const std::deque<LeaseMove>& get_recent_moves() const { return recent_moves_; }
  /// Every track has had a lease accepted.
  bool is_started() const;
  /// The pool in which a track that has never had a lease finds no processor.
  std::optional<Source> find_exhausted_pool() const;

 private:
  const TrackConfig& get_config(TrackIndex index) const { return state_.get_config().tracks[index]; }
  ProcessorPool& get_pool(TrackIndex index) const { return *context_.pools[get_config(index).source]; }
  Instant get_time() const { return context_.runtime.get_observed_time(); }
  Assignment* find_assignment(NodeId processor, const LeaseKey& lease);
  bool is_standby(NodeId processor, const LeaseKey& lease) const;
  /// True until the stream has ended and the track has decided every unit.
  bool needs_processor(TrackIndex index) const;
  bool is_new_track(TrackIndex index) const;
  void decide_results(TrackIndex index);
  void start_passthrough(TrackIndex index, FallbackReason reason);
  void decide_fallbacks(TrackIndex index);
  bool scatter_track(TrackIndex index);
  void tick_track(TrackIndex index);

  // lease_table_placement.cpp
  /// The processors of the channel's other languages, so that one failure touches one output.
  std::vector<NodeId> list_sibling_processors(TrackIndex index) const;
  std::unique_ptr<Assignment> offer_lease(TrackIndex index, ProcessorHandle processor, bool is_failover);
  void grant_lease(TrackIndex index, std::unique_ptr<Assignment> assignment);
  /// Replaces the track's lease, if any. Returns false, with no change, if no other processor can take it.
  bool replace_lease(TrackIndex index, bool allows_suspect);
  /// Returns false, with no change, if the track has no usable standby.
  bool promote_standby(TrackIndex index);
  void maintain_standby(TrackIndex index);
  void offer_standby(TrackIndex index, bool is_failover);
  void start_hedge(TrackIndex index);
  void handle_lease_end(TrackIndex index, std::string cause);
  /// Retries a missing lease, or reacts to a holder that is silent, slow, quiet, draining or overloaded.
  void maintain_lease(TrackIndex index, Instant now);
  void start_planned_move(TrackIndex index);

  LeaseContext& context_;
  ChannelId channel_;
  Epoch last_epoch_;
  const MergeState& state_;
  const TrackBuffers& buffers_;
  std::function<void(Record)> append_;
  std::vector<Track> tracks_;
  /// The tracks that may have input to send; scatter() runs for every batch of messages and visits only
  /// these.
  TrackSet pending_tracks_ = 0;
  PerSource<TrackSet> source_readers_;
  /// The tracks that another track reads.
  TrackSet upstream_tracks_ = 0;
  /// When each undecided unit was admitted, or when this term began for the units that it inherited.
  PerSource<SlidingWindow<Instant>> admission_times_;
  std::deque<LeaseMove> recent_moves_;
};

}  // namespace tracksplit
