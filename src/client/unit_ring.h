#pragma once

#include <deque>

#include "base/core/arrival_stamp.h"
#include "protocol/client/replay_messages.h"

namespace tracksplit {

/// The settled units of one session that a log could still need if it lost its last entries: those of the
/// last min_replay_duration, or of a longer one that the leader asks for, and the frames back to the keyframe
/// before them. It shares their payloads, and performs no I/O.
class UnitRing {
 public:
  /// Call it for each progress, before add_unit for the units that it settles.
  void add_rejections(const std::vector<RejectedRange>& ranges);
  /// See PublishRetention.
  void set_replay_duration(Duration duration) { replay_duration_ = std::max(duration, min_replay_duration); }
  /// Ignores a unit that is rejected, or not after the last one of its source, and then returns false.
  bool add_unit(StampedUnit stamped, Instant now);

  /// In the order of their acknowledgements, without the session's offset. A unit that is missing, but
  /// neither rejected nor expired, was settled on another ingest's connection.
  std::vector<StampedUnit> list_units(const PublishReplayRequest& range) const;
  /// Returns the timestamp of the last keyframe up to `timestamp`, or of an earlier one if the frames from
  /// that one up to `timestamp` have at most `max_byte_count`. Returns nothing if no held frame precedes that
  /// keyframe.
  std::optional<SourceTime> find_deferral_end(SourceTime timestamp, size_t max_byte_count) const;
  const PublishReplayEnd& get_summary() const { return summary_; }
  size_t get_payload_byte_count() const { return payload_byte_count_; }

 private:
  struct Entry {
    StampedUnit stamped;
    uint64_t order = 0;
    Instant time;
  };

  /// Both clocks must agree, because timestamps can step and a backlog can arrive at once.
  bool is_expired(const Entry& entry, const Entry& newest) const;
  void drop_expired_units(const Entry& newest);
  void drop_first_unit(Source source);

  PerSource<std::deque<Entry>> entries_;
  /// The sequence numbers of the keyframes in `entries_`.
  std::deque<uint64_t> keyframe_sequences_;
  PublishReplayEnd summary_;
  Duration replay_duration_ = min_replay_duration;
  uint64_t next_order_ = 0;
  size_t payload_byte_count_ = 0;
};

}  // namespace tracksplit
