#pragma once

#include "protocol/stored/log_records.h"

namespace tracksplit {

struct SourceState {
  /// The publisher's next sequence number in the current session.
  uint64_t next_sequence = 0;
  /// The current session has logged a unit of this source.
  bool has_session_unit = false;
  std::optional<SourceTime> last_timestamp;
  Duration last_duration{};
  /// No further unit has a timestamp below this.
  SourceTime gap_until = SourceTime::min();

  /// The time up to which the source is accounted for, by units or by a gap.
  SourceTime get_end_time() const {
    return last_timestamp ? std::max(*last_timestamp + last_duration, gap_until) : gap_until;
  }
};

/// Only snapshots of format 4 set it, and nothing reads it.
struct ArrivalShift {
  static constexpr size_t base_field_count = 2;
  Duration sum{};
  Duration max_sum{};
};

/// What the log says about the publisher and its two sources.
struct InputState {
  static constexpr size_t base_field_count = 9;
  uint64_t session_id = 0;
  /// The latest sessions that were taken over. One that returned would have its units logged twice.
  std::vector<uint64_t> replaced_session_ids;
  bool has_session_offset = false;
  Duration timestamp_offset{};
  PerSource<SourceState> sources;
  /// The current session's latest rejections, which a publisher that reconnects may not have heard of.
  std::vector<RejectedRange> rejected;
  /// Frames and bytes since the last keyframe; no frames if the next one must be a keyframe.
  uint32_t gop_frame_count = 0;
  uint64_t gop_size = 0;
  bool is_ended = false;
  /// Only snapshots up to format 4 set it, and nothing reads it.
  bool unused_is_interrupted = false;
  /// Empty unless the channel is suspended, or has ended in a suspension.
  std::string suspension_reason;
  /// The latest one since the last unit.
  PauseRecord pause;
  /// Of the video's latest GapRecord.
  bool keeps_references = false;
  ArrivalShift unused_arrival_shift;
  /// Of each source's last unit.
  PerSource<std::optional<ArrivalStamp>> last_arrivals;
  /// See SessionRecord::term.
  Term session_term{};
  /// Of the latest lossy takeover, or zero.
  uint32_t cut_generation_number = 0;
  /// No TimelineConfirmationRecord has followed that takeover.
  bool is_timeline_unconfirmed = false;
  /// The latest one that has skipped time, and the sum of all.
  TimelineConfirmationRecord last_skip;
  Duration total_skipped_duration{};

  void apply_record(const SessionRecord& record);
  void apply_record(const TimestampOffsetRecord& record);
  void apply_record(const UnitRecord& record);
  void apply_record(const RejectionRecord& record);
  void apply_record(const SuspensionRecord& record);
  void apply_record(const GapRecord& record);
  void apply_record(const EndRecord& record);
  void apply_record(const PauseRecord& record) { pause = record; }
  void apply_record(const LossRecord& record);
  void apply_record(const TimelineConfirmationRecord& record);
  void apply_record(const GenerationRecord& record);
  void reject_units(Source source, RejectReason reason, uint64_t end_sequence);

  std::optional<SourceTime> find_last_timestamp() const {
    return std::max(sources.video.last_timestamp, sources.audio.last_timestamp);
  }
  PerSource<uint64_t> get_next_sequences() const {
    return {sources.video.next_sequence, sources.audio.next_sequence};
  }
  /// Returns `output_time` without the time that the timeline has skipped before it.
  SourceTime to_retention_time(SourceTime output_time) const;
  bool has_replaced_session(uint64_t id) const;
  /// True if this log has certainly never held the session.
  bool is_session_unknown(uint64_t id) const;
  /// True if the source has no unit yet, or none for over 10 s of the other source.
  bool is_paused(Source source) const;
  /// True if the units so far are too old to be a decoder's history for the next one.
  bool is_history_obsolete(Source source) const;
};

}  // namespace tracksplit
