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

  /// With a `duration` of zero it keeps nothing.
  explicit PictureHistory(Duration duration) : duration_(duration) {}

  void add_picture(const Presentation& presentation);
  /// Returns the samples in ascending order of time. Later calls return none.
  std::deque<Sample> take_samples();

 private:
  Duration duration_;
  SourceTime next_sample_time_ = SourceTime::min();
  std::deque<Sample> samples_;
};

}  // namespace tracksplit
