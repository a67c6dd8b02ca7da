#pragma once

#include <deque>

#include "base/core/arrival_stamp.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// The settled units of one session that a log could still need if it lost its last entries: those of the
/// last min_replay_duration, or of a longer one that the leader asks for, and the frames back to the keyframe
/// before them. It shares their payloads, and performs no I/O.
class UnitRing {
 public:
  /// Beyond either limit, the oldest units are dropped whatever their age.
  static constexpr size_t max_payload_byte_count = 32 * 1024 * 1024;
  static constexpr size_t max_unit_count = 16 * 1024;
  static constexpr size_t max_rejected_range_count = 64;

  /// What continues a log. A sequence number that it neither has nor rejects was settled on another ingest's
  /// connection, or has been dropped.
  struct Replay {
    /// The consecutive frames from a keyframe up to the first frame that the log lacks, if those are held.
    std::vector<Unit> reference_frames;
    /// In the order of their acknowledgements, without the session's offset.
    std::vector<StampedUnit> units;
    /// The publisher has been told of these, so they must stay rejected.
    std::vector<RejectedRange> rejected;
    /// Empty until a unit is acknowledged.
    std::optional<Duration> timestamp_offset;
  };

  /// Call it for each progress, before add_unit for the units that it settles.
  void apply_progress(const PublishProgress& progress);
  /// See PublishRetention.
  void set_replay_duration(Duration duration) { replay_duration_ = std::max(duration, min_replay_duration); }
  /// Ignores a unit that is rejected, or not after the last one of its source.
  void add_unit(StampedUnit stamped, Instant now);

  /// For a log that has the session's units before `next_sequence`.
  Replay list_replay(const PerSource<uint64_t>& next_sequence) const;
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
  std::vector<Unit> list_reference_frames(uint64_t sequence) const;

  PerSource<std::deque<Entry>> entries_;
  /// The sequence numbers of the keyframes in `entries_`.
  std::deque<uint64_t> keyframe_sequences_;
  std::vector<RejectedRange> rejected_;
  Duration replay_duration_ = min_replay_duration;
  Duration timestamp_offset_{};
  uint64_t next_order_ = 0;
  size_t payload_byte_count_ = 0;
};

}  // namespace tracksplit
