#pragma once

#include "adapters/links/node_clocks.h"
#include "channel/merge/output_merger.h"
#include "protocol/peer/stream_messages.h"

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
  /// A bundle without any stamp is described as `max_delay` old.
  BundleArrival describe_arrival(const VideoRelease& release, Duration max_delay) const;

 private:
  std::optional<Instant> find_arrival_time(const Stamps& stamps, bool is_inherited) const;

  Runtime& runtime_;
  NodeClocks& clocks_;
  Instant start_time_;
  BundleIndex inherited_bundle_end_;
};

}  // namespace tracksplit
