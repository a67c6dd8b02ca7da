#pragma once

#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// A new holder lets the history expire instead of copying it; see Backfill::is_deferred.
inline bool lets_history_expire(const ReplicaEnvironment& environment, const ReplicaLog& log) {
  constexpr Duration max_retention = 1min;
  return environment.is_in_zone_outage && log.get_config().retention <= max_retention;
}

}  // namespace tracksplit
