#pragma once

#include "channel/merge/input_state.h"
#include "channel/replication/replica_log.h"
#include "roles/merger/arrival_history.h"

namespace tracksplit {

/// Maps a bundle's timestamp to the local time at which its units arrived, from which the playout and output
/// delays count. Followers keep one too, so the mapping survives a failover. Where this node has not observed
/// an arrival, it assumes the latest time that its log allows.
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
  /// Estimates the arrivals that were not observed. `last_input`, if known, is the state at the end of `log`.
  void infer_arrivals(const ReplicaLog& log, const InputState* last_input, Instant now);
  /// The log has fetched history that the last infer_arrivals lacked.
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
  /// Latest first.
  std::vector<InferredArrival> inferred_arrivals_;
  /// Set if they need a checkpoint up to this index.
  std::optional<LogIndex> missing_index_;
};

}  // namespace tracksplit
