#pragma once

#include "adapters/directory/directory.h"
#include "channel/replication/replica.h"

namespace tracksplit {

/// Repeats a ReplicaReport while a replica has no leader, unless an election is likely to end that. From
/// these reports, the coordinator decides on a takeover and chooses its recovery leader.
class ReplicaReporter {
 public:
  void handle_tick(const Replica& replica, Directory& directory, Instant now);

 private:
  Instant next_report_time_;
  bool was_taking_over_ = false;
};

}  // namespace tracksplit
