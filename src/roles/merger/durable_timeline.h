#pragma once

#include "protocol/peer/replay_messages.h"
#include "protocol/stored/directory_entries.h"
#include "roles/merger/input_log.h"

namespace tracksplit {

/// What the directory keeps of a log's input, so that it survives a takeover which cuts the log: the latest
/// session with its offset, the sessions that it has replaced, and a limit above all timestamps.
class DurableTimeline {
 public:
  explicit DurableTimeline(const InputLog& log) : log_(log) {}

  void follow_entry(const ChannelEntry& entry);

  /// The broadcast has had a unit, which the log may have lost.
  bool has_started() const { return log_.has_unit() || limit_; }
  bool is_replaced(uint64_t session_id) const { return previous_end_.has_replaced_session(session_id); }
  /// Some other session has had a unit.
  bool has_other_session(uint64_t session_id) const {
    return (session_id_ != 0 && session_id_ != session_id) || !previous_end_.replaced_session_ids.empty();
  }
  /// Empty unless the session is the latest that has been reported.
  std::optional<Duration> find_offset(uint64_t session_id) const {
    return session_id == session_id_ ? std::optional(timestamp_offset_) : std::nullopt;
  }

  /// See ReplayOffer::reported_timestamps.
  void handle_offer(const ReplayOffer& offer);
  /// Call it when the log's session ends. It logs the acknowledged units as lost that a cut has removed, and
  /// that the session has neither replayed nor revealed by a later unit. Returns their end.
  std::optional<SourceTime> log_unrevealed_loss();
  /// Does the same, and skips that time. Call it before another session starts.
  void prepare_next_session();
  /// Call it before each live unit. A session from before a cut may have had no unit to replay, so only its
  /// first one shows where the units end that an earlier session may have lost.
  void log_loss_before_session(SourceTime timestamp);
  /// If a cut has left the end of the timeline unknown, it logs everything after the log's units as lost.
  void log_possible_loss();
  /// Call it before a session gets a new offset. If a cut has left the end of the timeline unknown, it logs a
  /// skip past everything that viewers may have received, and returns the time after that.
  /// `first_timestamp` is that of the session's first unit.
  std::optional<SourceTime> skip_to_floor(SourceTime first_timestamp);
  /// Returns false if `timestamp` reaches the range that is reserved for the time after a cut.
  bool reserve_timestamp(SourceTime timestamp);
  void record_commit(LogIndex commit_index);
  /// Returns false if the session has no committed unit or is unconfirmed, so that nothing is reported about
  /// it.
  bool describe_timeline(ChannelReport& report) const;

 private:
  /// Of the log's session, if its publisher has resumed after a cut without SettledInput.
  struct Resumption {
    uint64_t session_id = 0;
    /// Both are empty if the publisher reports no timestamps.
    PerSource<std::optional<SourceTime>> acknowledged_ends;
    /// The log's last timestamps at that time.
    PerSource<std::optional<SourceTime>> logged_timestamps;
  };

  /// Returns a time above all that the generations before a cut have released. If neither the directory
  /// nor the log knows one, it is estimated from `timestamp`.
  SourceTime find_floor(SourceTime timestamp) const;
  /// Empty unless the log has only the gaps of an earlier session, whose units are all lost.
  std::optional<SourceTime> find_lost_session_end() const;
  /// Logs the time from each source's last unit up to its end as lost.
  void log_losses(const PerSource<std::optional<SourceTime>>& ends);
  void skip_to(SourceTime time);

  const InputLog& log_;
  // From the ChannelEntry.
  std::optional<SourceTime> floor_;
  std::optional<SourceTime> limit_;
  uint64_t session_id_ = 0;
  Duration timestamp_offset_{};
  TimelineEnd previous_end_;

  std::optional<Resumption> resumption_;
  /// Of the latest unit for which reserve_timestamp has failed.
  std::optional<SourceTime> unreserved_timestamp_;
  /// The first index at which this leader saw a unit of `unit_session_id_` in the log.
  LogIndex unit_index_{};
  uint64_t unit_session_id_ = 0;
  uint64_t committed_session_id_ = 0;
};

}  // namespace tracksplit
