#pragma once

// What mergers, ingests and edges observe of their channels. The coordinator derives each channel's condition
// and the cluster's events from it, and bases no decision on it.

#include "base/core/bundle.h"
#include "base/core/picture_size.h"
#include "base/wire/frame.h"

namespace tracksplit {

inline constexpr Duration activity_report_interval = 500ms;
/// Any failover ends within this time, so a longer interruption is a problem.
inline constexpr Duration max_normal_interruption = 2s;

/// Why viewers get no picture.
enum class PictureFault : uint8_t { none, missing, withheld, repeated, blank };

/// A channel at its leader.
struct OutputActivity {
  static constexpr size_t base_field_count = 18;
  ChannelId channel = ChannelId::none;
  Term term{};
  /// The time since this leader logged a unit, and since its slowest output advanced; empty before the first.
  std::optional<Duration> input_age;
  std::optional<Duration> output_age;
  /// The source time that the slowest output has reached.
  SourceTime output_time;
  /// From logging a unit to releasing it in all outputs: the mean of the latest bundles.
  Duration delay{};
  /// The longest delay that the stages of the outputs declare.
  Duration declared_delay{};
  /// By how much the slowest track's watermark lag exceeds its declared delay.
  Duration excess_lag{};
  PerSource<uint32_t> kbps;
  /// Zero unless the source is H.264.
  PictureSize picture_size;
  PictureFault picture_fault = PictureFault::none;
  bool is_audio_missing = false;
  /// Until this leader has seen them, it cannot tell whether a fault of its predecessor has ended.
  bool has_seen_picture = false;
  bool has_seen_audio = false;
  bool has_publisher = false;
  uint32_t viewer_count = 0;
  /// The first track with a fallback since the previous report.
  TrackIndex fallback_track = 0;
  FallbackReason fallback_reason = FallbackReason::none;
  /// See ChannelSuspension.
  std::string suspension_reason;
  /// A healthy stage may stop its output for up to `declared_delay`.
  bool has_bursty_stage = false;
};

/// A channel's current publisher at its ingest.
struct PublisherActivity {
  ChannelId channel = ChannelId::none;
  std::string address;
  std::string encoder_problem;
  /// How long the ingest has waited for the mergers to acknowledge what it holds.
  Duration backlog{};
};

enum class RefusalCause : uint8_t { invalid_token, unauthorized, conflicting_settings, unusable_stream };

/// Publishers that an ingest has refused without asking the coordinator.
struct PublisherRefusal {
  /// Empty for an invalid token, whose sender must not choose any text of an event.
  std::string channel;
  RefusalCause cause = RefusalCause::invalid_token;
  uint32_t count = 1;

  bool operator==(const PublisherRefusal&) const = default;
};

/// A track's change of processor.
struct TrackMove {
  ChannelId channel = ChannelId::none;
  TrackIndex track = 0;
  NodeId from = NodeId::none;
  NodeId to = NodeId::none;
  std::string reason;
  Duration age{};
};

struct StorageActivity {
  uint32_t recovering_replica_count = 0;
  /// The disk takes no entries.
  bool is_congested = false;
};

/// The viewers of a log that an edge has read to its end, and so no longer reports to the leader.
struct EndedAudience {
  ChannelId channel = ChannelId::none;
  uint32_t viewer_count = 0;
};

/// What an edge has learned of one channel's HTTP viewers since its previous report.
struct PlaybackActivity {
  std::string channel;
  /// The media time of the HLS video that the edge has served.
  Duration hls_served_time{};
  // The rest are sums over the reports of players.
  Duration watch_time{};
  Duration hls_watch_time{};
  uint32_t start_count = 0;
  Duration startup_time{};
  uint32_t freeze_count = 0;
  Duration freeze_time{};
  uint32_t delay_count = 0;
  Duration delay{};
};

/// Sent every activity_report_interval.
struct ReportActivity {
  static constexpr MessageType type = 230;
  static constexpr size_t base_field_count = 5;
  std::vector<OutputActivity> outputs;
  std::vector<PublisherActivity> publishers;
  /// Since the previous report.
  std::vector<TrackMove> moves;
  /// Mergers only.
  std::optional<StorageActivity> storage;
  /// Since the previous report.
  std::vector<PublisherRefusal> refusals;
  /// Edges only.
  std::vector<EndedAudience> ended_audiences;
  /// Counts this process's reports with moves or refusals; zero in other reports.
  uint64_t serial = 0;
  /// Edges only.
  std::vector<PlaybackActivity> playbacks;
};

/// Follows a registration, for each recent ReportActivity that the previous coordinator may not have stored.
struct RepeatActivity {
  static constexpr MessageType type = 233;
  uint64_t serial = 0;
  std::vector<TrackMove> moves;
  std::vector<PublisherRefusal> refusals;
};

}  // namespace tracksplit
