#pragma once

// A recording's index is a log of numbered objects, each of which can be created only once. Whoever creates
// the next one is the recorder, so the log also fences earlier recorders. See journal/recording.md.

#include "adapters/object_store/object_store.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/export_messages.h"

namespace tracksplit {

/// Where a viewer of one output continues.
struct ReadPosition {
  Cursor cursor;
  TrackTimestamps last_timestamps;
};

struct PositionedBundle {
  /// Before the bundle.
  ReadPosition position;
  Bundle bundle;
};

struct RecordedSegment {
  /// In the recording's media time.
  Duration start{};
  Duration duration{};
  uint32_t checksum = 0;
  /// The checksum of its initialization section.
  uint32_t header_id = 0;
  /// It starts with a keyframe.
  bool is_independent = true;
  /// Its EXT-X-PROGRAM-DATE-TIME.
  std::string date;
  /// Whole EXT-X-DATERANGE lines. Only the best video has those of the cues.
  std::string cue_ranges;
  std::string mark_ranges;

  Duration get_end() const { return start + duration; }
};

struct RecordedTrack {
  /// That of its HLS rendition.
  std::string name;
  /// Of its last segment, in this or an earlier chunk.
  Duration end{};
  std::vector<RecordedSegment> segments;
};

/// From `first_time` of the broadcast's media time on, the recording's is later by `offset`.
struct TimeShift {
  Duration first_time{};
  Duration offset{};
};

struct RecordedCue {
  uint64_t id = 0;
  /// Includes the recording's shift.
  SourceTime timestamp;

  bool operator==(const RecordedCue&) const = default;
};

/// The recorder's whole state, and the segments since the start of the entry's chunk.
struct IndexEntry {
  static constexpr size_t base_field_count = 8;
  uint64_t epoch = 0;
  RecordingSummary summary;
  bool is_ended = false;
  /// Empty until every output has a segment. Its URIs are relative to the recording's directory.
  std::string multivariant_playlist;
  /// By output: where a successor starts to read, early enough to produce the same next segments.
  std::vector<ReadPosition> checkpoints;
  /// Ordered by `first_time`.
  std::vector<TimeShift> shifts;
  /// Gaps up to this media time of the broadcast are in `summary`.
  Duration last_gap_time = Duration::min();
  std::vector<RecordedTrack> tracks;
  /// A log that a takeover has started can carry these again, after the recorded end.
  std::vector<RecordedCue> recent_cues;

  const RecordedTrack* find_track(std::string_view name) const;
};

/// An entry repeats the segments of the earlier ones in its chunk, so a reader needs one entry per chunk.
inline constexpr uint64_t index_chunk_size = 64;

/// A prefix of the log.
struct RecordingIndex {
  uint64_t entry_count = 0;
  /// The last entry of each chunk.
  std::vector<std::shared_ptr<const IndexEntry>> chunks;

  /// Returns the segments of all chunks, which live as long as `chunks`.
  std::vector<const RecordedSegment*> list_segments(std::string_view track_name) const;
};

/// The objects of one recording. Its methods block and throw like those of the store.
class RecordingDirectory {
 public:
  RecordingDirectory(const ObjectStores& stores, const RecordingLocation& location)
      : store_(stores.get_store(location.store)), prefix_(location.directory + '/') {}

  std::optional<Bytes> read_file(const std::string& path) const { return store_.read_object(prefix_ + path); }
  bool create_file(const std::string& path, const Bytes& content) const {
    return store_.create_object(prefix_ + path, content);
  }

  /// Returns false if the entry exists.
  bool create_entry(uint64_t number, const IndexEntry& entry) const;
  /// Returns the number of entries, and the last one if that exceeds `known_count`.
  std::pair<uint64_t, std::optional<IndexEntry>> read_last_entry(uint64_t known_count = 0) const;
  /// Reads only what `index` lacks.
  RecordingIndex read_index(RecordingIndex index = {}) const;

 private:
  std::optional<IndexEntry> read_entry(uint64_t number) const;

  const ObjectStore& store_;
  std::string prefix_;
};

bool is_caption_track(std::string_view track_name);
/// Relative to the track's directory. The names depend on the content, so no writer can replace a file.
std::string format_segment_name(std::string_view track_name, const RecordedSegment& segment);
std::string format_header_name(uint32_t header_id);

}  // namespace tracksplit
