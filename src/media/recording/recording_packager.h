#pragma once

#include <deque>

#include "media/hls/playlist.h"
#include "media/recording/reference_merger.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// Turns the bundles of all outputs into a recording's files and its next index entry. It performs no I/O.
///
/// Packaging is deterministic, so a successor that reads from the entry's checkpoints produces the last
/// recorded segments again, skips them, and continues exactly after them. If a takeover has replaced that
/// part of the log, its segments have other boundaries, and it splits the one that contains the recorded end.
class RecordingPackager {
 public:
  struct File {
    /// Relative to the recording's directory.
    std::string path;
    Bytes content;
  };

  /// Of longer pauses, the recording keeps one second.
  static constexpr Duration max_pause = 20s;

  /// Updates `entry`, which has a checkpoint for each output, as segments are completed.
  RecordingPackager(IndexEntry& entry, FeedDescription description);

  /// Throws std::runtime_error for media that cannot be packaged.
  void add_bundle(size_t output_index, PositionedBundle next);
  /// Precedes the first bundle after the loss.
  void add_loss(const UnitsLost& loss);
  void finish_output(size_t output_index);
  /// The entry may be stored only after these.
  std::vector<File> take_files() { return std::exchange(files_, {}); }
  bool has_files() const { return !files_.empty(); }

  /// False after the output's end, and while it is so far ahead that the others would misjudge a pause.
  bool needs_bundle(size_t output_index) const;
  bool is_finished() const { return std::ranges::all_of(outputs_, &Output::is_finished); }
  /// Every output has added a segment to the entry since start_entry.
  bool has_segment_of_each_output() const;
  void start_entry();

 private:
  struct Checkpoint {
    ReadPosition position;
    Duration time{};
  };
  struct Output {
    /// Indices in `renditions_`; without the videos.
    std::vector<size_t> renditions;
    ReferenceMerger references;
    /// Of its last packaged bundle, in the recording's media time.
    std::optional<Duration> end;
    Duration offset{};
    Duration last_frame_time = Duration::min();
    /// In the broadcast's media time, including the bundles that `references` holds.
    PerSource<Duration> received_ends;
    /// After its last bundle, without the offset.
    TimelineState timeline;
    /// Later than the one in the entry.
    std::deque<Checkpoint> checkpoints;
    /// Of the bundles before its first unit.
    std::vector<Cue> early_cues;
    bool has_new_segment = false;
    bool is_finished = false;
  };

  void package_bundles(size_t output_index, std::vector<PositionedBundle> bundles);
  void package_bundle(size_t output_index, const ReadPosition& position, Bundle bundle);
  std::vector<size_t> list_renditions(size_t output_index) const;
  Duration get_recorded_end(size_t rendition_index) const;
  /// Returns the offset for a bundle at `time` of the broadcast.
  Duration choose_offset(Duration time);
  /// The gap ends at `time` of the broadcast.
  void add_gap(Duration time, Duration duration, std::string_view cause);
  /// Covers what the log has lost between the recording's end and the output's first bundle.
  void start_output(size_t output_index, const ReadPosition& position, Duration time, Duration offset);
  void add_video_rendition(Rendition rendition);
  void add_to_rendition(size_t index, Bundle bundle);
  void collect_segments(size_t output_index);
  void add_segment(size_t rendition_index, const Rendition::Segment& segment);
  void update_checkpoint(size_t output_index);
  void update_multivariant_playlist();

  IndexEntry& entry_;
  const FeedDescription description_;
  /// The best video is first.
  std::vector<NamedRendition> renditions_;
  /// Indices in `renditions_`, best first.
  std::vector<size_t> videos_;
  std::vector<Output> outputs_;
  /// By rendition name, the last header in `files_`.
  std::map<std::string, uint32_t> header_ids_;
  /// The causes and durations of the gaps that the next video segment marks.
  std::vector<std::pair<std::string_view, Duration>> unmarked_gaps_;
  std::vector<File> files_;
};

}  // namespace tracksplit
