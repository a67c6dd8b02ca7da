#pragma once

#include <map>

#include "base/core/prefetch.h"
#include "channel/merge/pairing.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// A stage's result may depend on the pictures of this much earlier video. It covers the 600 ms for which
/// face blur follows a lost face, and the interval of its scans.
constexpr Duration get_video_history_duration(MediaFormat format) {
  return format == MediaFormat::h264_aac ? 750ms : 0ms;
}

/// What a chain of analysers has decided for one frame.
struct Analysis {
  /// Of the first analyser that gave no result.
  FallbackReason fallback_reason = FallbackReason::none;
  Bytes annotation;
};

/// The recent source units of a channel and each track's decisions on them.
///
/// Decisions are logged in order, so a track's watermark is the position of its first undecided unit. Source
/// timestamps increase with position, which makes that equivalent to a watermark in source time. A lane's
/// watermark is its next own position, which may be beyond the last unit.
class TrackBuffers {
 public:
  /// The `history_frame_count` frames before `first_positions.video` are buffered too.
  TrackBuffers(const ChannelConfig& config, PerSource<Position> first_positions,
               uint64_t history_frame_count = 0);

  /// Each ignores a position before the buffers' start, as a replay from a checkpoint delivers some.
  void add_unit(LogIndex index, const UnitRecord& record);
  void add_decision(const DecisionRecord& record);
  void add_grant(const GrantRecord& record);
  /// Of the video's grant that starts at `position`.
  std::vector<ReferenceResult> get_reference_results(Position position) const {
    const auto found = reference_frames_.find(position);
    return found == reference_frames_.end() ? std::vector<ReferenceResult>() : found->second;
  }
  /// Keeps the frames from `history_start` to `position` only for the replays of new leases.
  void drop_frames_before(Position position, Position history_start);
  /// The log has repeated the frame at `position` as the entry at `index`.
  void set_frame_index(Position position, LogIndex index) {
    if (units_.video.contains(position)) units_.video[position].index = index;
  }
  void drop_before(Source source, Position position);

  void prefetch_members() const {
    prefetch_elements(decisions_);
    for (const Source source : all_sources) units_[source].prefetch_back();
  }
  /// Starts loading what the next decision of `track` reads and writes.
  void prefetch_track(TrackIndex track) const {
    decisions_[track].prefetch_back();
    prefetch_object(config_.tracks[track].source);
  }
  /// Starts loading the units of `source` in [first, end) and all decisions on them.
  void prefetch_positions(Source source, Position first, Position end) const;

  const UnitWindows& get_units() const { return units_; }
  /// The first buffered frame on which the output may depend.
  Position get_first_frame() const { return first_frame_; }
  Position get_watermark(TrackIndex track) const { return decisions_[track].get_end(); }
  /// The lowest watermark of the tracks that derive from `source`.
  Position get_min_watermark(Source source) const;
  /// A downstream track receives only decided input, so a stale result cannot pass through it.
  Position get_input_end(TrackIndex track) const;
  /// Where a decoder must start in order to process `position`.
  Position find_decode_start(Source source, Position position) const;
  /// Where a video stage must start that also needs the pictures shortly before `position`.
  Position find_history_start(Position position) const;
  /// Where a lease of `track` must start in order to process `position`, as its stage has asked for.
  Position find_replay_start(TrackIndex track, Position position) const;

  /// Silence takes the place of a unit that a privacy stage has not processed.
  Unit get_input(TrackIndex track, Position position) const;
  /// `position` must be below get_input_end(track). Empty for a track that reads no analyser.
  Analysis get_analysis(TrackIndex track, Position position) const;
  OutputUnit get_output(TrackIndex track, Position position) const;
  /// The decode-only frames that a viewer needs before the video output at `position`, where that continues
  /// another bitstream than the frame before it. With `is_restart`, viewers may lack that frame.
  std::vector<OutputUnit> list_reference_frames(Position position, bool is_restart) const;
  const DecisionRecord& get_decision(TrackIndex track, Position position) const {
    return decisions_[track][position];
  }

 private:
  /// Moves the watermark of a lane over the positions of the other lanes.
  void skip_foreign_positions(TrackIndex track);
  void mark_missing_analysis(OutputUnit& output, TrackIndex track, Position position) const;

  const ChannelConfig& config_;
  Position first_frame_;
  UnitWindows units_;
  std::vector<SlidingWindow<DecisionRecord, Position>> decisions_;
  /// By the first position of their grant.
  std::map<Position, std::vector<ReferenceResult>> reference_frames_;
};

}  // namespace tracksplit
