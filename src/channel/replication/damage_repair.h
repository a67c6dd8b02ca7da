#pragma once

#include "channel/replication/membership_change.h"
#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// Fetches the entries that this disk cannot read from the other holders in turn. It asks for them by term
/// and index, so it needs no leader.
class DamageRepair {
 public:
  DamageRepair(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
      : environment_(environment), log_(log), placement_(placement) {}

  /// Sends the next request if one is due. Call it while the log has damage.
  void request_next_range();
  void handle_reply(NodeId peer, const HistoryReply& reply);
  /// Every other holder is lost, or has answered that it lacks the damaged entry at `index`.
  bool is_unrepairable(LogIndex index, bool awaits_unreachable_holders) const;

 private:
  std::vector<NodeId> list_holders() const;

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;

  /// By the last index of a damaged range, the peers that lack that entry.
  std::map<LogIndex, std::vector<NodeId>> absent_holders_;
  size_t request_count_ = 0;
  Instant next_request_time_;
};

}  // namespace tracksplit
