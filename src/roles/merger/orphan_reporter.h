#pragma once

#include "adapters/directory/directory.h"
#include "channel/replication/replica.h"

namespace tracksplit {

/// Tells the coordinator how current a replica is while it has no leader, and its incarnation is interrupted
/// or has a lost merger. The coordinator chooses the most current one as the last copy.
class OrphanReporter {
 public:
  void handle_tick(const Replica& replica, Directory& directory, Instant now);

 private:
  Instant next_report_time_;
};

}  // namespace tracksplit
