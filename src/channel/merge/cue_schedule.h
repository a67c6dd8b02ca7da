#pragma once

#include "channel/merge/output_merger.h"

namespace tracksplit {

/// What makes a retry of a cue recognizable.
struct CueReceipt {
  uint64_t id = 0;
  SourceTime timestamp;
  uint32_t checksum = 0;
};

CueReceipt make_cue_receipt(const Cue& cue);

/// The TimelineState::unix_offset of the bundles from `timestamp` on.
struct DateAnchor {
  SourceTime timestamp;
  Duration unix_offset{};
};

/// Part of a ChannelSnapshot.
struct CueProgress {
  /// Before the next bundle.
  TimelineState timeline;
  /// No bundle has reached them yet. Ordered by timestamp.
  std::vector<Cue> pending_cues;
  std::vector<DateAnchor> pending_anchors;
  /// Of the latest cues that were output.
  std::vector<CueReceipt> receipts;
  /// The latest timestamp of a cue whose receipt was dropped.
  std::optional<SourceTime> forgotten_time;
};

/// Assigns the log's cues and its time of day to the bundles.
class CueSchedule {
 public:
  explicit CueSchedule(CueProgress progress);

  const CueProgress& get_progress() const { return progress_; }
  std::optional<CueReceipt> find_receipt(uint64_t id) const;

  void add_cue(const Cue& cue);
  /// Call it before `input` has `record`.
  void add_unit(const UnitRecord& record, const InputState& input);
  /// Fills in the cues and the timeline of the next bundle.
  void complete_release(VideoRelease& release, const InputState& input);

 private:
  void share_timeline() { shared_timeline_ = std::make_shared<const TimelineState>(progress_.timeline); }
  void add_receipt(const Cue& cue);

  CueProgress progress_;
  std::shared_ptr<const TimelineState> shared_timeline_;
};

/// Returns the first timestamp that is later than every bundle which the logged units can form. A cue with
/// such a timestamp precedes its frame in the log, so no cut keeps the frame without the cue.
SourceTime find_earliest_cue_time(const InputState& input);

}  // namespace tracksplit
