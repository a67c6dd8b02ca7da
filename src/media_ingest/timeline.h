#pragma once

#include "media_ingest/media_frame.h"

namespace tracksplit {

/// Removes the discontinuities of an encoder's clock within one connection: a restart at zero, a timestamp
/// that wraps early, a single outlier. Both sources take the same new offset, so they stay in sync.
class Timeline {
 public:
  /// The result may lie slightly before the previous one of `source`.
  Duration map_time(Source source, Duration encoder_time);

 private:
  bool is_continuous(Source source, Duration time) const;

  PerSource<Duration> offsets_;
  PerSource<std::optional<Duration>> last_times_;
  std::optional<Duration> latest_time_;
};

}  // namespace tracksplit
