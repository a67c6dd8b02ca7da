#pragma once

#include "adapters/directory/directory.h"
#include "channel/replication/replica.h"

namespace tracksplit {

/// Tells the coordinator how current a replica is while it has no leader, unless an election is likely to end
/// that. The coordinator chooses the most current one as the last copy.
class OrphanReporter {
 public:
  void handle_tick(const Replica& replica, Directory& directory, Instant now);

 private:
  Instant next_report_time_;
  std::optional<Instant> leaderless_since_;
};

}  // namespace tracksplit
