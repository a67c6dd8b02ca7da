#pragma once

#include "roles/edge/bundle_cache.h"

namespace tracksplit {

/// Detects that a new subscription repeats units of the cache. That happens if both disks of a committed
/// entry were rolled back, and the log was decided again. Each log is ordered, so only a track's first new
/// unit is read.
class TimestampGuard {
 public:
  TimestampGuard() = default;
  TimestampGuard(const BundleCache& cache, size_t output_count);

  /// These take the next new part, and return false if it does not follow the cache's units.
  bool check_part(const EncodedVideoPart& part);
  bool check_part(const EncodedAudioPart& part);

 private:
  /// Each is the last timestamp of a track, until the subscription has passed it.
  struct OutputLimits {
    std::optional<SourceTime> packets;
    std::optional<SourceTime> captions;
  };

  std::optional<SourceTime> frames_;
  std::vector<OutputLimits> outputs_;
};

}  // namespace tracksplit
