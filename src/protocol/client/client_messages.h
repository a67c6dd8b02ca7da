#pragma once

// The public protocol of publishers and viewers, specified in docs/integrating/protocol.md.

#include "base/core/bundle.h"
#include "base/core/cue.h"
#include "base/core/generation.h"
#include "base/core/rendition_index.h"
#include "base/wire/error_message.h"

namespace tracksplit {

/// Sent on an otherwise idle connection, so that silence means failure. A client sends one before its request
/// to say that it understands SwitchServer.
struct Heartbeat {
  static constexpr MessageType type = 2;
};

/// The longest silence of a healthy server, apart from WatchAccepted::write_interval. A viewer's exceeds the
/// frame interval at 15 frames per second, because a heartbeat costs an edge as much as a bundle.
inline constexpr Duration max_ingest_silence = 60ms;
inline constexpr Duration max_edge_silence = 80ms;

/// The server is draining, or suspects that it is cut off. It keeps serving while the client opens a
/// connection to `redirect` or another address.
struct SwitchServer {
  static constexpr MessageType type = 3;
  std::string redirect;
};

/// The server lacks CPU time, so its silences can be longer by `extra_silence`. Zero ends that.
struct ServerBusy {
  static constexpr MessageType type = 4;
  Duration extra_silence{};
};

/// Tells a publisher or a viewer that the cluster has suspended the channel for lack of capacity. An empty
/// `reason` ends the suspension. It may be repeated.
struct ChannelSuspension {
  static constexpr MessageType type = 5;
  std::string reason;
};

struct PublisherSession {
  /// Random and nonzero; constant across reconnects. A different value takes the channel over.
  uint64_t id = 0;
  /// Increases with each connection of the session, which fences the earlier ones.
  uint32_t attempt = 0;
  /// The incarnation that accepted this session before, or none.
  ChannelId resumed_incarnation = ChannelId::none;
  /// The sequence numbers at which the session starts, if the incarnation does not know it yet.
  PerSource<uint64_t> first_sequence;
  /// The offset to start with in a channel that has had no unit; usually zero.
  Duration timestamp_offset{};
};

/// What a session has been told of its units, so that a log which has lost some of them can be completed.
struct SettledInput {
  /// Of the latest leader that has answered the session; zero if unknown. No earlier one may acknowledge.
  Term term{};
  /// The units before these sequence numbers are acknowledged or rejected.
  PerSource<uint64_t> end_sequence;
  /// Empty until a unit is acknowledged.
  std::optional<Duration> timestamp_offset;
};

struct PublishRequest {
  static constexpr MessageType type = 10;
  static constexpr size_t base_field_count = 4;
  ChannelRequest channel;
  std::string token;
  PublisherSession session;
  /// Ignored. Clients up to 0.4.0 set it after incarnation_lost.
  ChannelId lost_incarnation = ChannelId::none;
  /// Of the last units that `session.resumed_incarnation` has acknowledged, with the session's offset.
  PerSource<std::optional<SourceTime>> acknowledged_timestamps;
  /// Set by a publisher that understands the messages in replay_messages.h.
  std::optional<SettledInput> settled;
  /// The publisher answers each confirmed PublishCueOutcome with PublishKeptCue.
  bool keeps_cues = false;
};

enum class RejectReason : uint8_t {
  /// The output has already passed the unit's timestamp.
  late = 1,
  /// A delta frame whose reference frames were never accepted.
  missing_keyframe = 2,
  /// An isolated timestamp far in the future.
  timestamp_jump = 3,
  /// The group of pictures exceeds its frame or byte limit.
  keyframe_interval_too_long = 4,
  /// See ChannelSuspension.
  suspended = 5,
  /// The audio around the packet's timestamp would not fit into one bundle.
  audio_too_large = 6,
};

/// Units in [first_sequence, end_sequence) that are not acknowledged and never appear in an output.
struct RejectedRange {
  Source source = Source::video;
  RejectReason reason = RejectReason::late;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;

  bool contains(const Unit& unit) const {
    return unit.source == source && first_sequence <= unit.sequence && unit.sequence < end_sequence;
  }
  bool operator==(const RejectedRange&) const = default;
};

/// Every unit below `next_sequence` is synced on two nodes, unless this or an earlier message of the
/// connection lists it as rejected. Ranges may be repeated.
struct PublishProgress {
  PerSource<uint64_t> next_sequence;
  std::vector<RejectedRange> rejected;
  /// What the cluster adds to this session's timestamps, so that the channel's timeline never goes back.
  Duration timestamp_offset{};
  /// The end of the stream is durable too.
  bool is_ended = false;
};

/// The publisher sends or resends from `progress.next_sequence`.
struct PublishAccepted {
  static constexpr MessageType type = 11;
  ChannelId incarnation = ChannelId::none;
  PublishProgress progress;
};

struct PublishUnit {
  static constexpr MessageType type = 12;
  Unit unit;
};

struct PublishAck {
  static constexpr MessageType type = 13;
  PublishProgress progress;
};

/// Publishers and ingests keep acknowledged units, and processors committed results, for at least this long.
inline constexpr Duration min_replay_duration = 5s;

/// Sent to a publisher when the value changes: the source time before the last acknowledged
/// unit that some output may not have released yet. It is zero while min_replay_duration covers that.
struct PublishRetention {
  static constexpr MessageType type = 29;
  Duration replay_duration{};
};

/// Follows the last unit.
struct PublishEnd {
  static constexpr MessageType type = 14;
};

/// Precedes the PublishRequest of a session that waits for the channel instead of taking it over.
/// Repeated during the wait, it reports new frames from the session's source.
struct PublishAsBackup {
  static constexpr MessageType type = 15;
};

/// Ignored. Clients up to 0.4.0 send it before the PublishRequest that follows incarnation_lost.
struct PublishAsContinuation {
  static constexpr MessageType type = 17;
};

/// Another session is sending units. PublishAccepted follows once it has stopped.
/// It is repeated while that session pauses, so that the backup can prepare a keyframe.
struct PublishWaiting {
  static constexpr MessageType type = 16;
};

struct Cursor {
  ChannelId incarnation = ChannelId::none;
  BundleIndex next_bundle = 0;

  bool operator==(const Cursor&) const = default;
};

/// Of the last frame, packet and caption that a viewer has received. Unlike a Cursor, they name a position in
/// every log of the broadcast.
struct TrackTimestamps {
  std::optional<SourceTime> frame;
  std::optional<SourceTime> packet;
  std::optional<SourceTime> caption;

  /// Advances past the units of a bundle.
  void add_units(const BundleAudio& audio, const BundleVideo& video) {
    const auto advance = [](std::optional<SourceTime>& timestamp, const std::vector<OutputUnit>& units) {
      if (!units.empty()) timestamp = std::max(timestamp, std::optional(units.back().unit.timestamp));
    };
    advance(frame, video.frames);
    advance(packet, audio.packets);
    advance(caption, audio.captions);
  }
  bool operator==(const TrackTimestamps&) const = default;
};

/// Values of WatchRequest::redirect_count that are not counts.
namespace redirect_counts {
/// The viewer's edge has just failed. It was probably the channel's root, so the viewer asks for the next
/// one.
inline constexpr uint8_t after_failure = 254;
/// Asks the edge to serve the viewer itself.
inline constexpr uint8_t declined = 255;
}  // namespace redirect_counts

struct WatchRequest {
  static constexpr MessageType type = 20;
  static constexpr size_t base_field_count = 6;
  std::string channel;
  std::string language;
  std::string token;
  /// Empty starts at the latest keyframe. Incarnation none selects the current one.
  std::optional<Cursor> cursor;
  /// Reads the cursor's incarnation to its end, even if a newer one has replaced it.
  bool pin_incarnation = false;
  /// Redirects followed since the last accepted request; edges stop redirecting when it is high.
  uint8_t redirect_count = 0;
  /// If set, the edge may change the rendition and skip bundles (rendition_messages.h). With a cursor, it is
  /// the rendition of the bundle before that.
  std::optional<RenditionIndex> rendition;
  /// Ignored. Clients of 0.4.0 set it.
  bool accepts_salvage = false;
  /// With a cursor. Where the viewer has to continue in another log, it gets no unit up to these.
  TrackTimestamps last_timestamps;
};

/// Bundles follow from `cursor` on. A change of incarnation, here or in a later WatchAccepted on the same
/// connection, is an explicit discontinuity.
struct WatchAccepted {
  static constexpr MessageType type = 21;
  Cursor cursor;
  MediaFormat format = MediaFormat::synthetic;
  /// How long the edge may hold bundles to coalesce writes. The viewer adds it to its idle timeout.
  Duration write_interval{};
};

struct Bundle {
  static constexpr MessageType type = 22;
  static constexpr size_t base_field_count = 3;
  BundleIndex index = 0;
  BundleAudio audio;
  BundleVideo video;
  /// An edge sends these two in messages before the bundle (cue_messages.h), and the receiver moves them
  /// here.
  std::vector<Cue> cues;
  /// Set only where TimelineUpdate precedes the bundle.
  std::optional<TimelineState> timeline;

  /// Compares only what the message itself carries, which is the same for every viewer.
  bool operator==(const Bundle& other) const {
    return index == other.index && audio == other.audio && video == other.video;
  }
};

/// The output skips these acknowledged units. It precedes the viewer's first bundle after their start.
struct UnitsLost {
  static constexpr MessageType type = 43;
  std::vector<LostRange> ranges;
};

/// The viewer has received the last bundle of the stream.
struct WatchEnded {
  static constexpr MessageType type = 23;
};

}  // namespace tracksplit
