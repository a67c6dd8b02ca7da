#pragma once

// An export takes a broadcast's released output out of the cluster: a recording, or a push to an RTMP server.
// The coordinator leases each one to an edge.

#include <variant>

#include "base/core/identifiers.h"
#include "base/wire/frame.h"

namespace tracksplit {

struct ExportKey {
  ChannelId incarnation = ChannelId::none;
  /// The push's name in its show; empty for the recording.
  std::string output;

  auto operator<=>(const ExportKey&) const = default;
};

struct RecordingLocation {
  /// The name of a store in the configuration.
  std::string store;
  std::string directory;

  auto operator<=>(const RecordingLocation&) const = default;
};

struct RecordTask {
  RecordingLocation location;
  /// The broadcast has left the directory, so the recording ends where the edge can read no further.
  bool is_log_expired = false;
  /// For how long after a takeover the recorder waits for the former holders; see ArchiveUnavailable.
  Duration archive_timeout{};

  bool operator==(const RecordTask&) const = default;
};

struct DeleteTask {
  RecordingLocation location;

  bool operator==(const DeleteTask&) const = default;
};

struct PushTask {
  /// Ends with the stream key, so it must not reach a log.
  std::string url;
  /// Empty selects the first output.
  std::string language;

  bool operator==(const PushTask&) const = default;
};

using ExportTask = std::variant<RecordTask, DeleteTask, PushTask>;

struct ExportLease {
  ExportKey key;
  /// Increases with each grant. A recording's store rejects the writes of a lower one.
  uint64_t epoch = 0;
  std::string channel;
  ExportTask task;

  bool operator==(const ExportLease&) const = default;
};

/// All leases of the receiving edge, which stops any other export.
struct AssignExports {
  static constexpr MessageType type = 290;
  std::vector<ExportLease> leases;
};

enum class ExportState : uint8_t {
  starting,
  running,
  /// The last attempt has failed, and the holder tries again.
  retrying,
  finished,
  /// The store has been written under `ExportStatus::fencing_epoch`, so the holder has stopped.
  fenced,
};

struct RecordingSummary {
  Duration duration{};
  uint64_t size = 0;
  /// The ranges of the output that the recording lacks, and their total.
  uint32_t gap_count = 0;
  Duration gap_duration{};
  /// `channel stop` has ended the broadcast.
  bool is_stopped = false;

  bool operator==(const RecordingSummary&) const = default;
};

struct ExportStatus {
  ExportKey key;
  uint64_t epoch = 0;
  ExportState state = ExportState::starting;
  /// The cause of `retrying`. It has no credential and no stream key.
  std::string error;
  uint64_t fencing_epoch = 0;
  RecordingSummary recording;

  bool operator==(const ExportStatus&) const = default;
};

inline constexpr Duration export_report_interval = 500ms;

/// All exports of the sending edge, unless it has none. It renews their leases. A new coordinator learns the
/// leases from it.
struct ReportExports {
  static constexpr MessageType type = 291;
  std::vector<ExportStatus> statuses;
};

/// From an edge to one of its exports, before it continues in a later generation: a merger that has not
/// answered may have output which that generation lacks, or has only as fallback. A request with the same
/// cursor asks that merger again.
struct ArchiveUnavailable {
  static constexpr MessageType type = 294;
  /// Of that output.
  SourceTime end_timestamp;
  /// Of the broadcast's latest frame, if the edge has one.
  std::optional<SourceTime> live_timestamp;
};

struct FindRecording {
  static constexpr MessageType type = 292;
  uint64_t serial = 0;
  std::string channel;
  /// None selects the latest.
  ChannelId incarnation = ChannelId::none;
};

/// What viewers may play of a recording.
struct RecordingAccess {
  ChannelId incarnation = ChannelId::none;
  RecordingLocation location;
  /// How far back they may seek while the recording grows; zero if not at all.
  Duration dvr_window{};
  /// They may play all of it after its end.
  bool has_replay = false;
  bool is_stopped = false;
};

struct FindRecordingReply {
  static constexpr MessageType type = 293;
  uint64_t serial = 0;
  std::optional<RecordingAccess> access;
};

}  // namespace tracksplit
