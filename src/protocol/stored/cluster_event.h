#pragma once

#include "base/core/identifiers.h"
#include "base/wire/frame.h"

namespace tracksplit {

namespace event_types {
inline constexpr const char* channel_started = "channel.started";
inline constexpr const char* channel_continued = "channel.continued";
inline constexpr const char* channel_taken_over = "channel.taken_over";
inline constexpr const char* channel_units_lost = "channel.units_lost";
inline constexpr const char* channel_stopping = "channel.stopping";
inline constexpr const char* channel_ended = "channel.ended";
inline constexpr const char* channel_refused = "channel.refused";
inline constexpr const char* channel_fell_back = "channel.fell_back";
inline constexpr const char* channel_degraded = "channel.degraded";
inline constexpr const char* channel_recovered = "channel.recovered";
inline constexpr const char* stream_live = "stream.live";
inline constexpr const char* recording_ready = "recording.ready";
inline constexpr const char* recording_failed = "recording.failed";
inline constexpr const char* recording_gap = "recording.gap";
inline constexpr const char* export_failing = "export.failing";
inline constexpr const char* tracks_moved = "tracks.moved";
inline constexpr const char* node_joined = "node.joined";
inline constexpr const char* node_draining = "node.draining";
inline constexpr const char* node_drained = "node.drained";
inline constexpr const char* node_avoided = "node.avoided";
inline constexpr const char* node_restored = "node.restored";
inline constexpr const char* node_failed = "node.failed";
inline constexpr const char* node_lost = "node.lost";
inline constexpr const char* node_removed = "node.removed";
inline constexpr const char* coordinator_elected = "coordinator.elected";
/// Anything else; only its text is set.
inline constexpr const char* cluster_notice = "cluster.notice";
}  // namespace event_types

/// Something that happened in the cluster. Its layout is part of the stored format. Fields that do not apply
/// to its type are empty.
struct ClusterEvent {
  static constexpr size_t base_field_count = 11;
  /// Increases from each event to the next, but not by one.
  uint64_t id = 0;
  /// Since the Unix epoch.
  Duration time{};
  std::string type;
  std::string channel;
  ChannelId incarnation = ChannelId::none;
  std::string track;
  std::string node;
  std::string target_node;
  std::string reason;
  /// Above one if it stands for several occurrences, of which the other fields describe the first.
  uint32_t count = 1;
  std::string text;

  bool operator==(const ClusterEvent&) const = default;
};

inline constexpr uint32_t max_event_page_size = 1000;

/// Asks the active coordinator for committed events. Any other coordinator answers with an AdminReply.
struct EventQuery {
  static constexpr MessageType type = 231;
  static constexpr size_t base_field_count = 2;
  /// The id of the last event that the caller has; zero starts at the oldest one. Empty selects the newest.
  std::optional<uint64_t> cursor;
  uint32_t max_count = 100;
  /// Unless zero, only events with a lower id are selected.
  uint64_t end_id = 0;
};

struct EventPage {
  static constexpr MessageType type = 232;
  /// The oldest first.
  std::vector<ClusterEvent> events;
  uint64_t next_cursor = 0;
  bool has_more = false;
  /// The event of the query's cursor is no longer retained, so later ones may be missing too.
  bool has_gap = false;
};

}  // namespace tracksplit
