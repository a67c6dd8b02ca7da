#pragma once

// Messages between a merger and the ingests and edges that dial it.

#include "base/core/arrival_stamp.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Asks for a LeaderNotice now, if a leader is known, and at every change until the link closes. The merger
/// keeps the request even if it holds no replica of the channel yet.
struct WatchLeader {
  static constexpr MessageType type = 300;
  ChannelId channel = ChannelId::none;
};

struct UnwatchLeader {
  static constexpr MessageType type = 301;
  ChannelId channel = ChannelId::none;
};

/// The notice with the highest term wins. A leader accepts requests as soon as any node announces it.
struct LeaderNotice {
  static constexpr MessageType type = 302;
  ChannelId channel = ChannelId::none;
  Term term{};
  NodeId leader = NodeId::none;
};

/// Names one input stream or subscription. The dialing node picks a fresh `serial` for each, so that late
/// messages of an earlier one are recognized. All streams of a link end when it closes.
struct StreamKey {
  ChannelId channel = ChannelId::none;
  uint64_t serial = 0;

  bool operator==(const StreamKey&) const = default;
};

/// Ends a stream, in either direction. Code `unavailable` from a merger means that it does not lead the
/// channel: the stream is opened again after the next LeaderNotice or a short delay.
struct CloseStream {
  static constexpr MessageType type = 303;
  StreamKey stream;
  Error error;
};

/// An ingest keeps at most this many unacknowledged units, and bytes beyond one unit, on an input stream.
inline constexpr size_t input_window_unit_count = 512;
inline constexpr size_t input_window_size = 8 * 1024 * 1024;

/// Answered by InputProgress once the session is committed. Units may follow without waiting for it;
/// duplicates are dropped by sequence.
struct OpenInput {
  static constexpr MessageType type = 310;
  static constexpr size_t base_field_count = 6;
  StreamKey stream;
  PublisherSession session;
  /// The ingest's seal. A leader of a lower term refuses the request.
  Term min_term{};
  /// See PublishAsBackup.
  bool is_backup = false;
  /// The backup has reported input since its previous request.
  bool has_new_input = false;
  /// Opens nothing. The leader answers with channel_ended if the input has ended, or else invalid_request.
  bool is_probe = false;
  /// This connection has been acknowledged for min_replay_duration, so the ingest's ring has those units.
  bool has_full_ring = false;
};

/// Answers the OpenInput of a backup while another session is sending units. The ingest asks again.
struct InputOccupied {
  static constexpr MessageType type = 319;
  static constexpr size_t base_field_count = 2;
  StreamKey stream;
  bool is_takeover_near = false;
  /// The other session is silent or sends a backlog, so nothing shows that its source still runs.
  bool may_have_stopped = false;
};

struct InputUnit {
  static constexpr MessageType type = 311;
  StreamKey stream;
  Unit unit;
  ArrivalStamp arrival;
};

/// From an ingest to each merger, when their link comes up and then periodically: the clock of its stamps.
struct IngestClock {
  static constexpr MessageType type = 341;
  ClockReading reading;
};

struct EndInput {
  static constexpr MessageType type = 312;
  static constexpr size_t base_field_count = 1;
  StreamKey stream;
  /// Set if the ingest ends the stream for lack of capacity.
  std::string reason;
};

/// Stands in the stream for units that the ingest has discarded; see SuspensionRecord.
struct SuspendInput {
  static constexpr MessageType type = 331;
  StreamKey stream;
  PerSource<uint64_t> first_sequence;
  PerSource<uint64_t> end_sequence;
  std::string reason;
};

/// Repeated while the ingest holds a stream's units back for lagging mergers, so that no backup takes over.
struct InputDeferred {
  static constexpr MessageType type = 360;
  StreamKey stream;
};

struct InputSuspension {
  std::string reason;
  /// As far as this leader has seen it.
  Duration duration{};
};

struct InputProgress {
  static constexpr MessageType type = 313;
  static constexpr size_t base_field_count = 3;
  StreamKey stream;
  PublishProgress progress;
  /// With progress.is_ended: what the publisher is told if the cluster has ended the stream for a cause.
  std::optional<Error> end_cause;
  /// Set while the log says so, for a publisher that has reconnected.
  std::optional<InputSuspension> suspension;
  /// See PublishRetention.
  Duration replay_duration{};
  /// Only in the first progress of a stream: the leader's term, and the sessions before this one.
  Term term{};
  std::vector<uint64_t> replaced_session_ids;
  /// Every output has released the bundles up to this time. It is sent when it has advanced noticeably.
  std::optional<SourceTime> released_time;
};

/// Sent to ingests, edges and mergers when it changes. Ingests limit the units in flight of each channel
/// whose commits wait for a merger whose loop or disk lags.
struct MergerLag {
  static constexpr MessageType type = 317;
  /// Its event loop lags, so ingests and edges tolerate a longer silence.
  bool is_lagging = false;
  bool lacks_disk_bandwidth = false;
  /// The merger lags so much that its heartbeats are late. Only then do other mergers delay their elections.
  bool is_overrunning = false;
  /// Only pauses, such as steal time, make the loop lag, and fewer channels would not shorten them.
  bool has_idle_time = false;

  bool operator==(const MergerLag&) const = default;
};

/// Subscribes to all outputs of a channel. A link may hold several subscriptions to one channel.
struct Subscribe {
  static constexpr MessageType type = 320;
  static constexpr size_t base_field_count = 3;
  StreamKey stream;
  /// Empty starts at the latest join point.
  std::optional<BundleIndex> first_bundle;
  /// The subscriber needs no bundle from this index on, and closes the stream when it has the earlier ones.
  std::optional<BundleIndex> end_bundle;
  /// Optional, by output: the subscriber has the parts before this bundle. The lowest is `first_bundle`.
  std::vector<BundleIndex> next_bundles;
  /// Starts at a retained join point at or before `first_bundle`, if there is one.
  bool starts_at_join_point = false;
  /// For a relay, which may have to look the channel up.
  std::string channel_name;
  /// Without `first_bundle`: the viewers have the earlier bundles, so the source may start here instead.
  std::optional<BundleIndex> resume_bundle;
  /// A relay refuses the subscription, or closes it, unless it reads from the leader. See EdgeTopology.
  bool requires_root = false;
};

/// The viewers that a live subscription serves, also through relays. Sent when that number has changed, at
/// most once per audience_report_interval.
struct ReportAudience {
  static constexpr MessageType type = 329;
  StreamKey stream;
  uint32_t viewer_count = 0;
};
inline constexpr Duration audience_report_interval = 1s;

struct SubscribeAccepted {
  static constexpr MessageType type = 321;
  static constexpr size_t base_field_count = 4;
  StreamKey stream;
  BundleIndex first_bundle = 0;
  MediaFormat format = MediaFormat::synthetic;
  /// In the order of AudioPart::output_index.
  std::vector<std::string> languages;
  /// By output: what it adds to `playout_delay`. Empty if no output is delayed.
  std::vector<Duration> output_delays;
  /// If the subscription starts early for a delay: the bundle after the latest join point. New viewers wait
  /// until the edge has reached it, or a bundle that is not due.
  BundleIndex backlog_end = 0;
  Duration playout_delay{};
  /// The log's committed lossy takeovers, the oldest first. A takeover closes the subscription. Unless this
  /// is empty, the message also precedes a refusal or a wait.
  std::vector<OutputCut> cuts;
  /// Set if Subscribe::resume_bundle has moved `first_bundle` past the latest join point.
  std::optional<BundleIndex> skipped_join_point;
  /// The indexes of the outputs that have a caption track.
  std::vector<uint8_t> caption_outputs;
};

/// When the units of a bundle reached an ingest, at the latest. The channel's delays count from then.
template <class Time>
struct BundleArrivalOf {
  struct UnitArrival {
    Time time{};
    SourceTime timestamp;
  };

  /// The last unit of each source on which the bundle depends.
  PerSource<std::optional<UnitArrival>> units;
  /// See ArrivalStamp.
  bool is_delay_enforced = true;
  /// See VideoRelease.
  SourceTime timestamp;
  Duration duration{};
};
/// On this node's monotonic clock.
using BundleArrival = BundleArrivalOf<Instant>;

struct SentArrival {
  /// Lets the receiver measure the sender's clock.
  ClockReading send_time;
  /// In Unix time on that clock.
  BundleArrivalOf<Duration> arrival;
};

/// Sent once per bundle, in order, before the bundle's first AudioPart.
template <class Body>
struct VideoPartOf {
  static constexpr MessageType type = 322;
  StreamKey stream;
  BundleIndex index = 0;
  /// A decoder can start here.
  bool is_join_point = false;
  /// The frames are the raw input of a privacy stage.
  bool is_private = false;
  /// Set if the channel has a delay. Without it, the delay counts from the receipt of this part.
  std::optional<SentArrival> arrival;
  /// The lost ranges that start at or before this bundle, and that no earlier bundle has named.
  std::vector<LostRange> losses;
  std::vector<Cue> cues;
  /// See TimelineAnnouncer.
  std::optional<TimelineState> timeline;
  Body body;
};
using VideoPart = VideoPartOf<BundleVideo>;
using EncodedVideoPart = VideoPartOf<EncodedTail>;

/// Releases one bundle of one output. In order per output; outputs advance independently.
template <class Body>
struct AudioPartOf {
  static constexpr MessageType type = 323;
  StreamKey stream;
  BundleIndex index = 0;
  uint8_t output_index = 0;
  Body body;
};
using AudioPart = AudioPartOf<BundleAudio>;
using EncodedAudioPart = AudioPartOf<EncodedTail>;

/// The subscription's ChannelSuspension, sent after SubscribeAccepted whenever it changes.
struct OutputSuspension {
  static constexpr MessageType type = 332;
  StreamKey stream;
  std::string reason;
};

/// Every output has released its last bundle. Ends the subscription.
struct OutputEnded {
  static constexpr MessageType type = 324;
  StreamKey stream;
};

}  // namespace tracksplit
