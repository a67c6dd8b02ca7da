#pragma once

#include <memory>
#include <variant>

#include "channel/merge/input_state.h"
#include "channel/merge/track_buffers.h"

namespace tracksplit {

/// Precedes the first AudioRelease of its bundle.
struct VideoRelease {
  BundleIndex bundle = 0;
  bool is_join_point = false;
  bool is_private = false;
  SourceTime timestamp;
  BundleVideo video;
  /// Usually empty, and always if `video` is not. See base/core/held_picture.h.
  BundleVideo held_picture;
  /// The source time that the bundle's units account for. Zero without a unit.
  Duration duration{};
  /// Of the last unit of each source on which the bundle depends.
  PerSource<std::optional<ArrivalStamp>> arrivals;
  SourceTime last_packet_timestamp;
  /// See VideoPart.
  std::vector<LostRange> losses;
  /// See OutputMerger::request_references.
  BundleVideo references;
  std::vector<Cue> cues;
  /// Before `cues`. CueSchedule sets both.
  std::shared_ptr<const TimelineState> timeline;
};

struct AudioRelease {
  BundleIndex bundle = 0;
  uint8_t output_index = 0;
  BundleAudio audio;
};

/// Follows the last bundle of the last output.
struct EndRelease {};

using Release = std::variant<VideoRelease, AudioRelease, EndRelease>;

struct OutputCursor {
  BundleIndex next_bundle = 0;
  Position next_caption{};
};

/// How far the outputs have come.
struct OutputProgress {
  static constexpr size_t base_field_count = 5;
  std::vector<OutputCursor> outputs;
  /// Where the slowest output's next bundle starts.
  PerSource<Position> slowest_positions;
  SourceTime slowest_time;
  BundleIndex last_join_bundle = 0;
  bool is_finished = false;
  /// Of the frame after the latest VideoRestartRecord.
  std::optional<Position> restart_position;
  /// See TermStartRecord.
  std::vector<uint8_t> caption_waiting_outputs;
  /// The lost ranges that no bundle has named yet. The final bundle names all that are left.
  std::vector<LostRange> pending_losses;
  /// The named audio ranges before which an output still has captions to release.
  std::vector<LostRange> caption_losses;
};

/// Releases each output's bundles as the watermarks of that output's own tracks pass them.
class OutputMerger {
 public:
  OutputMerger(const ChannelConfig& config, OutputProgress progress);

  const OutputProgress& get_progress() const { return progress_; }
  BundleIndex get_slowest_bundle() const { return bundle_ends_.get_first(); }
  BundleIndex get_fastest_bundle() const { return fastest_bundle_; }
  /// The first position of `source` that some output still needs.
  Position get_first_needed_position(Source source) const;

  void prefetch_members() const {
    prefetch_elements(progress_.outputs);
    bundle_ends_.prefetch_front();
    bundle_ends_.prefetch_back();
  }
  /// Starts loading what the release of the slowest output's next bundle reads.
  void prefetch_next_bundle(const TrackBuffers& buffers) const;

  /// Pairs the units that have arrived.
  void plan_bundles(const TrackBuffers& buffers, const InputState& input);
  /// The outputs have released all frames.
  void restart_video() { progress_.restart_position = progress_.slowest_positions.video; }
  void enable_caption_waits(const std::vector<uint8_t>& output_indexes) {
    if (!output_indexes.empty()) progress_.caption_waiting_outputs = output_indexes;
  }
  void add_losses(const std::vector<LostRange>& ranges) {
    progress_.pending_losses.insert(progress_.pending_losses.end(), ranges.begin(), ranges.end());
  }
  /// The release of `bundle` will have the earlier frames that a decoder needs in order to start there.
  void request_references(BundleIndex bundle) { referencing_bundle_ = bundle; }
  void release_bundles(const TrackBuffers& buffers, std::vector<Release>& releases);

 private:
  PerSource<Position> get_bundle_start(BundleIndex bundle) const;
  bool is_releasable(const TrackBuffers& buffers, size_t output_index) const;
  SourceTime get_bundle_time(const TrackBuffers& buffers, BundleIndex bundle) const;
  VideoRelease build_video(const TrackBuffers& buffers, BundleIndex bundle) const;
  void repeat_caption_losses(const TrackBuffers& buffers, VideoRelease& release);
  void take_due_losses(VideoRelease& release);
  void describe_arrival(const TrackBuffers& buffers, VideoRelease& release) const;
  /// Returns no frames unless `bundle`, which has no video, is due to repeat a public picture.
  BundleVideo build_held_picture(const TrackBuffers& buffers, BundleIndex bundle) const;
  /// Returns the output from its last keyframe up to `end` as decode-only, unless a frame is gone or private.
  BundleVideo list_decoded_frames(const TrackBuffers& buffers, Position end) const;
  AudioRelease build_audio(const TrackBuffers& buffers, size_t output_index);

  const ChannelConfig& config_;
  OutputProgress progress_;
  /// From the slowest output's next bundle on.
  SlidingWindow<PerSource<Position>> bundle_ends_;
  BundleIndex fastest_bundle_ = 0;
  /// The bundle after the end of the stream, which holds no unit and carries the remaining captions.
  std::optional<BundleIndex> final_bundle_;
  std::optional<BundleIndex> referencing_bundle_;
  /// Of the InputState. A log without it has no held pictures.
  bool keeps_references_ = false;
};

}  // namespace tracksplit
