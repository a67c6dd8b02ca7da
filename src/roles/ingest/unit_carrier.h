#pragma once

#include <deque>
#include <map>

#include "adapters/directory/leader_tracker.h"
#include "protocol/peer/handover_messages.h"

namespace tracksplit {

/// Sends CarriedUnits to the replicas of a log that has lost its majority. It keeps those of a closed
/// connection for RetainedUnits::max_duration, because the units of the next connection follow them.
class UnitCarrier {
 public:
  UnitCarrier(Runtime& runtime, const Directory& directory, LeaderTracker& leaders)
      : runtime_(runtime), directory_(directory), leaders_(leaders) {}

  /// The channel must be tracked.
  void send_units(const CarriedUnits& message) const;
  /// `message` is that of a connection that closes.
  void keep_units(CarriedUnits message);
  void handle_tick();

 private:
  struct ClosedConnection {
    CarriedUnits message;
    /// In observed time.
    Instant expiry_time;
    /// As of the last tick.
    bool has_failed_majority = false;
    bool is_interrupted = false;
  };

  Runtime& runtime_;
  const Directory& directory_;
  LeaderTracker& leaders_;
  /// The oldest first. Each of these channels is tracked.
  std::map<ChannelId, std::deque<ClosedConnection>> connections_;
};

}  // namespace tracksplit
