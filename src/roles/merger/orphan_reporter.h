#pragma once

#include "adapters/directory/directory.h"
#include "channel/replication/replica.h"

namespace tracksplit {

/// Tells the coordinator how current a replica is while it has no leader and a majority of its peers is lost.
/// The coordinator lets the most current copy finish the output.
class OrphanReporter {
 public:
  void handle_tick(const Replica& replica, Directory& directory, Instant now);

 private:
  Instant next_report_time_;
};

}  // namespace tracksplit
