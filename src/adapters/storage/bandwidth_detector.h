#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace tracksplit::storage {

/// Distinguishes a disk that lacks bandwidth, whose commits get shorter with less input, from one with a high
/// latency, whose commits do not. Only on the former does a commit's duration grow in proportion to its size.
class BandwidthDetector {
 public:
  /// Returns true if this commit was long because of its `size` in bytes.
  bool add_commit(size_t size, Duration duration);

 private:
  /// Both of the latest series of commits with a similar rate.
  double bytes_per_second_ = 0;
  Duration min_duration_{};
  size_t last_size_ = 0;
  Duration last_duration_{};
  /// The rate at which the latest long commits were limited, or zero.
  double limited_bytes_per_second_ = 0;
};

}  // namespace tracksplit::storage
