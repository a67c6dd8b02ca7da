#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/core/unit.h"
#include "media/stages/ffmpeg.h"

namespace tracksplit {

/// What to show at the timestamp of a unit.
struct Presentation {
  /// Without its payload.
  Unit unit;
  /// The latest picture so far, or null before the first one. Valid until the next call to the queue.
  const AVFrame* picture = nullptr;
  /// The unit's own picture is missing.
  bool is_repeated = false;
  /// The closed captions (ATSC A/53 `cc_data`) that are due. Each is returned once.
  std::vector<uint8_t> captions;
};

/// Takes pictures in decode order, and gives each unit the picture that is presented at its timestamp.
class PresentationQueue {
 public:
  /// `picture` is that of the unit's payload, or null.
  void add_unit(Unit unit, FfmpegPointer<AVFrame> picture);
  /// The pictures that the pending units wait for will not arrive in time.
  void expire_pending_units() { expired_unit_count_ = pending_units_.size(); }
  /// Returns nothing while the picture of the oldest unit may still arrive.
  std::optional<Presentation> take_presentation(size_t reorder_depth);

 private:
  /// Returns how far a picture's presentation time may be from the timestamp of `unit`.
  Duration get_match_tolerance(const Unit& unit) const;
  void present_first_picture();

  std::deque<Unit> pending_units_;
  size_t expired_unit_count_ = 0;
  std::optional<SourceTime> last_timestamp_;
  /// By presentation time. Null stands for a unit that had no picture.
  std::multimap<SourceTime, FfmpegPointer<AVFrame>> future_pictures_;
  FfmpegPointer<AVFrame> current_picture_;
  std::vector<uint8_t> due_captions_;
};

}  // namespace tracksplit
