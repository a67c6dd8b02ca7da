#pragma once

#include <deque>

#include "media/stages/presentation_queue.h"

namespace tracksplit {

/// A few of the decode-only pictures before a lease's first result, from which a filter rebuilds its state.
class PictureHistory {
 public:
  struct Sample {
    /// Of the last picture before the next sample. What `picture` shows may have been visible until then.
    SourceTime timestamp;
    FfmpegPointer<AVFrame> picture;
  };

  /// With a `duration` of zero it keeps nothing. `may_be_incomplete` is StageStart::may_lack_history.
  PictureHistory(Duration duration, bool may_be_incomplete)
      : duration_(duration), may_be_incomplete_(may_be_incomplete) {}

  /// The result at `timestamp` depends on pictures before the lease's first one. It must be concealed, and
  /// its picture added instead.
  bool is_incomplete(SourceTime timestamp) const {
    return may_be_incomplete_ && duration_ > 0us && timestamp - first_time_.value_or(timestamp) < duration_;
  }
  void add_picture(const Presentation& presentation);
  /// Returns the samples in ascending order of time. Later calls return none.
  std::deque<Sample> take_samples();

 private:
  Duration duration_;
  bool may_be_incomplete_;
  std::optional<SourceTime> first_time_;
  SourceTime next_sample_time_ = SourceTime::min();
  std::deque<Sample> samples_;
};

}  // namespace tracksplit
