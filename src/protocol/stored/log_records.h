#pragma once

// The records of a channel log. Every output is a deterministic function of them.

#include <variant>

#include "base/core/arrival_stamp.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// The first entry of every term.
struct TermStartRecord {
  static constexpr size_t base_field_count = 1;
  NodeId leader = NodeId::none;
  /// The outputs with OutputConfig::waits_for_captions at the leader; it lasts for the rest of the log. In a
  /// log of format 4, the replicas' configurations can differ in that field.
  std::vector<uint8_t> caption_waiting_outputs;
};

/// In force from the moment that it is appended.
struct Membership {
  static constexpr size_t base_field_count = 4;
  std::vector<NodeId> voters;
  /// The previous voters during a change; a quorum then needs a majority of both sets.
  std::vector<NodeId> outgoing_voters;
  std::vector<NodeId> learners;
  /// The ChannelEntry::placement_version that this membership follows.
  uint32_t placement_version = 0;

  bool operator==(const Membership&) const = default;
};

/// Lets a reader rebuild the channel from the entries at and after `replay_from`.
struct CheckpointRecord {
  static constexpr size_t base_field_count = 4;
  LogIndex replay_from{};
  /// No output has released this bundle yet.
  BundleIndex next_bundle = 0;
  /// How far the slowest output has come; retention counts back from it.
  SourceTime output_time;
  /// An encoded ChannelSnapshot.
  Bytes snapshot;
  /// Of the leader that appended this record, so that a replica knows it after a restart.
  LogIndex commit_index{};
  /// It follows the EndRecord. A leader appends such a checkpoint together with that record.
  bool has_stream_end = false;
};

struct SessionRecord {
  static constexpr size_t base_field_count = 2;
  uint64_t session_id = 0;
  PerSource<uint64_t> first_sequence;
  /// Of the leader that accepted the session, which is an earlier one if a takeover had cut the session.
  Term term{};
};

/// Precedes the first unit of a session; that session's units are logged with the offset applied.
struct TimestampOffsetRecord {
  Duration offset{};
};

/// Frames with the flag decode_only precede the first frame of an incarnation as its references. They belong
/// to an earlier incarnation, so they get no decision and no bundle.
struct UnitRecord {
  static constexpr size_t base_field_count = 2;
  Position position{};
  Unit unit;
  ArrivalStamp arrival;
};

/// Consumes the next sequence number of `source` without output.
struct RejectionRecord {
  Source source = Source::video;
  RejectReason reason = RejectReason::late;
};

/// No further unit of `source` has a timestamp below `until`.
struct GapRecord {
  static constexpr size_t base_field_count = 2;
  Source source = Source::video;
  SourceTime until;
  /// The frames since the last keyframe stay references however long the video's gap becomes. Logs up to
  /// format 3 never set it.
  bool keeps_references = false;
};

struct ReferenceResult {
  uint8_t flags = 0;
  uint32_t checksum = 0;
  Bytes payload;
};

/// Valid until the track's next grant or fallback, in later terms too.
struct GrantRecord {
  static constexpr size_t base_field_count = 4;
  TrackIndex track = 0;
  Epoch epoch;
  NodeId processor = NodeId::none;
  Position first_position{};
  /// If the lease's video result at `first_position` is no keyframe: its earlier results, from one on.
  std::vector<ReferenceResult> reference_frames;
};

/// The one outcome of a unit on a track. A fallback has the zero epoch and no payload, and ends the lease.
struct DecisionRecord {
  static constexpr size_t base_field_count = 7;
  TrackIndex track = 0;
  FallbackReason fallback_reason = FallbackReason::none;
  uint8_t flags = 0;
  uint32_t checksum = 0;
  Position position{};
  Epoch epoch;
  Bytes payload;
  /// A lease that starts at the next position first gets this many units as decode-only.
  uint16_t replay_count = 0;
};

struct EndRecord {
  static constexpr size_t base_field_count = 0;
  /// Only logs up to format 4 set it: the broadcast continued in another log. It has no effect.
  bool is_interrupted = false;
};

/// Has no effect. Its commit proves that its leader was still the leader when it appended it.
struct BarrierRecord {};

/// Tells the next leader about a track's lease that is not granted yet, and whose stage is slow to start. It
/// holds until the track's next grant or CandidateRecord, and the zero epoch means that there is none.
struct CandidateRecord {
  static constexpr size_t base_field_count = 4;
  TrackIndex track = 0;
  Epoch epoch;
  NodeId processor = NodeId::none;
  /// Empty if the lease has received no input.
  std::optional<Position> first_position;
};

/// Rejects each source's units from its next sequence number up to `end_sequence`. The channel is suspended
/// until its next unit, unless `reason` is empty.
struct SuspensionRecord {
  PerSource<uint64_t> end_sequence;
  std::string reason;
};

/// Lets the next leader continue the timeouts of a stream that has paused. It has no effect on the output.
struct PauseRecord {
  static constexpr size_t base_field_count = 3;
  /// For how long leaders have had no unit, and no publisher.
  Duration idle_time{};
  Duration absence_time{};
  /// The ChannelEntry::hold_version since which both count.
  uint32_t hold_version = 0;

  bool operator==(const PauseRecord&) const = default;
};

/// Repeats a frame that every output has released, and that later frames still depend on, so that retention
/// can remove its UnitRecord.
struct RetainedFrameRecord {
  static constexpr size_t base_field_count = 2;
  UnitRecord frame;
  /// The renderer's has a payload only if the frame can be part of a held picture.
  std::vector<DecisionRecord> decisions;
  /// Likewise: those of the GrantRecord that starts at this frame.
  std::vector<ReferenceResult> reference_frames;
};

/// Ends the lease of the paused video track. Its next frame is then output without earlier ones, so viewers
/// can join until then. It follows only a GapRecord with `keeps_references`.
struct VideoRestartRecord {};

/// Only logs of format 4 have it. It has no effect.
struct ArrivalRecord {
  static constexpr size_t base_field_count = 1;
  Duration shift{};
};

/// The first entry of a generation after zero. Like a Membership, it is in force once it is appended.
struct GenerationRecord {
  static constexpr size_t base_field_count = 4;
  /// Only `generation` is set if the takeover is lossless.
  OutputCut cut;
  Membership membership;
  /// The log holds every entry that an earlier generation has committed, or can still commit.
  bool is_lossless = false;
  /// Up to this entry, the log's previous generation has committed no different one.
  LogIndex shared_index{};
  /// Of this entry's term.
  uint32_t generation_number = 0;
};

/// No reachable node holds the acknowledged units of each source from its next sequence number up to
/// `end_sequence`. It is no gap: GapRecords follow where they are needed.
struct LossRecord {
  static constexpr size_t base_field_count = 2;
  PerSource<uint64_t> end_sequence;
  /// One for each source that has lost units.
  std::vector<LostRange> ranges;
};

/// After a lossy takeover: the following units are later than all that earlier generations have released.
/// Either their session has resumed, or the timeline skips to ChannelEntry::timeline_floor.
struct TimelineConfirmationRecord {
  /// The source time that is skipped, up to `skip_end`. Retention does not count it.
  Duration skipped_duration{};
  SourceTime skip_end;
};

/// Precedes the UnitRecord of the cue's frame, unless a replay has delivered the cue after that frame.
struct CueRecord {
  Cue cue;
};

/// Precedes the first unit of a log without a survivor. Live viewers have the frames before `end_timestamp`,
/// so those may be logged without payloads, which follow in FramePayloadsRecords. They all fall back.
struct PayloadDeferralRecord {
  /// Of the leader for which an ingest has set the payloads aside.
  Term term{};
  /// That of a keyframe.
  SourceTime end_timestamp;
};

struct FramePayload {
  SourceTime timestamp;
  Bytes payload;
};

/// The next deferred payloads.
struct FramePayloadsRecord {
  std::vector<FramePayload> frames;
  /// No frame before it lacks its payload any more.
  SourceTime end_timestamp;
  /// The remaining ones, if any, are lost.
  bool is_last = false;
};

/// The order of alternatives is part of the stored format: add new ones at the end. A record of a later
/// release is stored and replicated, and has no effect.
using Record =
    std::variant<TermStartRecord, Membership, CheckpointRecord, SessionRecord, TimestampOffsetRecord,
                 UnitRecord, RejectionRecord, GapRecord, GrantRecord, DecisionRecord, EndRecord,
                 BarrierRecord, UnknownAlternative, CandidateRecord, SuspensionRecord, PauseRecord,
                 RetainedFrameRecord, VideoRestartRecord, ArrivalRecord, GenerationRecord, LossRecord,
                 TimelineConfirmationRecord, CueRecord, PayloadDeferralRecord, FramePayloadsRecord>;

struct LogEntry {
  Term term{};
  Record record;

  /// Structural entries are indexed in memory for the whole retained log.
  bool is_structural() const {
    return std::holds_alternative<TermStartRecord>(record) || std::holds_alternative<Membership>(record) ||
           std::holds_alternative<CheckpointRecord>(record) ||
           std::holds_alternative<GenerationRecord>(record);
  }
};

/// Identifies an entry. A greater value at the end of a log means a more current log.
struct EntryId {
  Term term{};
  LogIndex index{};

  auto operator<=>(const EntryId&) const = default;
};

/// What remains of the entries that retention has removed.
struct LogBase {
  EntryId last_removed;
  Membership membership;
};

}  // namespace tracksplit
