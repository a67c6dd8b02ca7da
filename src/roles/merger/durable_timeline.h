#pragma once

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

  /// If a cut has left the end of the timeline unknown, it logs everything after the log's units as lost.
  void log_possible_loss();
  /// Call it before a session gets a new offset. If a cut has left the end of the timeline unknown, it logs a
  /// skip past everything that viewers may have received, and returns the time after that.
  std::optional<SourceTime> skip_to_floor();
  /// Returns false if `timestamp` reaches the range that is reserved for the time after a cut.
  bool reserve_timestamp(SourceTime timestamp);
  void record_commit(LogIndex commit_index);
  /// Returns false if the session has no committed unit or is unconfirmed, so that nothing is reported about
  /// it.
  bool describe_timeline(ChannelReport& report) const;

 private:
  const InputLog& log_;
  // From the ChannelEntry.
  std::optional<SourceTime> floor_;
  std::optional<SourceTime> limit_;
  uint64_t session_id_ = 0;
  Duration timestamp_offset_{};
  TimelineEnd previous_end_;

  /// Of the latest unit for which reserve_timestamp has failed.
  std::optional<SourceTime> unreserved_timestamp_;
  /// The first index at which this leader saw a unit of `unit_session_id_` in the log.
  LogIndex unit_index_{};
  uint64_t unit_session_id_ = 0;
  uint64_t committed_session_id_ = 0;
};

}  // namespace tracksplit
