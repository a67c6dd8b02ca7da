#pragma once

#include "adapters/links/sent_arrival.h"
#include "channel/merge/output_merger.h"

namespace tracksplit {

/// Converts the arrival stamps of one log to this node's clock. Where a stamp's clock is unmeasured, or there
/// is no stamp, a unit counts as having arrived when this node is known to have held it.
class ArrivalConverter {
 public:
  using Stamps = PerSource<std::optional<ArrivalStamp>>;

  /// The log already holds the units of `last_stamps`, and those of the bundles before `bundle_end`.
  ArrivalConverter(Runtime& runtime, NodeClocks& clocks, const Stamps& last_stamps, BundleIndex bundle_end);

  /// Returns true if all of `stamps`, which the log holds, are at least `delay` old.
  bool is_due(const Stamps& stamps, Duration delay) const;
  SentArrival describe_arrival(const VideoRelease& release) const;

 private:
  Instant convert_stamp(const ArrivalStamp& stamp, bool is_inherited) const;

  Runtime& runtime_;
  NodeClocks& clocks_;
  Instant start_time_;
  BundleIndex inherited_bundle_end_;
};

}  // namespace tracksplit
