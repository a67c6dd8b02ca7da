#pragma once

#include "channel/merge/input_state.h"
#include "channel/replication/replica_log.h"
#include "roles/merger/arrival_history.h"

namespace tracksplit {

/// Maps a bundle's timestamp to the local time at which its units arrived, from which the playout and output
/// delays count. Followers keep one too, so the mapping survives a failover. Where this node has not observed
/// an arrival, it assumes the latest time that its log and the other replicas' bounds allow.
class PlayoutClock {
 public:
  /// The log holds no unit that arrived after `start_time`.
  explicit PlayoutClock(Instant start_time = {}) : last_unit_time_(start_time) {}

  bool is_needed(const ChannelConfig& config);

  /// For a record that the leader has just appended. With `max_age`, a playout delay takes a unit to have
  /// arrived at most that long ago.
  void observe_record(const ChannelConfig& config, const Record& record, Instant now,
                      std::optional<Duration> max_age = {});
  /// For a record that the leader appended an unknown time ago.
  void observe_old_record(const Record& record, Instant now);
  /// The log has gained entries that were not observed.
  void observe_unknown_entries(Instant now) { last_unit_time_ = now; }
  /// An ingest has sent units that follow the log.
  void observe_carried_units(Instant now) {
    carried_time_ = now;
    needs_inference_ = true;
  }
  /// No unit of the log arrived later.
  Instant get_last_unit_time() const { return last_unit_time_; }
  /// Returns what this node knows, also from other replicas.
  std::vector<ArrivalBound> list_bounds(const ReplicaLog& log, Instant now) const;
  /// A bound applies once the log holds its entry.
  void add_bounds(std::span<const ArrivalBound> bounds, Instant now);
  /// Estimates the arrivals that were not observed. `last_input`, if known, is the state at the end of `log`.
  void infer_arrivals(const ReplicaLog& log, const InputState* last_input, Instant now);
  /// The last infer_arrivals lacked history, a bound or carried units that have arrived since.
  bool can_infer_more(const ReplicaLog& log) const;

  /// Returns how long to wait until `delay` has passed since the units at `timestamp` arrived.
  /// If it has passed, the result is negative, down to -`max_lateness`.
  Duration compute_hold_time(SourceTime timestamp, Duration delay, Instant now,
                             Duration max_lateness = {}) const;
  /// Units are arriving late, and may yet show that they were only stalled on their way.
  bool is_catching_up(Instant now) const;
  /// The hold time of `timestamp` may still fall for that reason.
  bool is_provisional(SourceTime timestamp, Instant now) const;

 private:
  struct InferredArrival {
    SourceTime timestamp;
    Instant time;
    /// As inferred from the later units alone. A pause may have followed an observed `time`.
    Instant latest_time;
  };

  /// The arrivals that follow from the time of one log's last unit.
  struct Estimate {
    /// It says nothing about later bundles.
    SourceTime max_timestamp = SourceTime::max();
    /// Latest first.
    std::vector<InferredArrival> arrivals;

    /// Returns Instant::max() for a timestamp that it does not cover.
    Instant find_arrival(SourceTime timestamp) const;
  };
  /// An ArrivalBound in local time.
  struct Bound {
    EntryId last_entry;
    Instant time;
    std::optional<InputState> input;
  };

  /// Infers back from the entry at `max_index`. `last_input`, if known, is the state there.
  Estimate build_estimate(const ReplicaLog& log, LogIndex max_index, const InputState* last_input,
                          Instant last_unit_time, Instant now);
  void track_session(const Record& record, Instant now);
  std::optional<Instant> find_observed_arrival(SourceTime timestamp, Instant now) const;
  Instant find_inferred_arrival(SourceTime timestamp) const;

  std::optional<Duration> max_delay_;
  bool has_playout_delay_ = false;
  /// Allocated with the first unit, because most channels have no delay.
  std::unique_ptr<PerSource<ArrivalHistory>> histories_;
  /// Every delay has passed for the units up to here.
  SourceTime expired_until_ = SourceTime::min();
  Instant last_unit_time_;
  Instant carried_time_ = Instant::min();
  std::vector<Estimate> estimates_;
  /// Set if they need a checkpoint up to this index.
  std::optional<LogIndex> missing_index_;
  /// In the order of their entries.
  std::vector<Bound> bounds_;
  bool needs_inference_ = false;
};

}  // namespace tracksplit
