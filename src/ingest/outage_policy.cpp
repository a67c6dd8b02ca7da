#include "ingest/outage_policy.h"

#include "protocol/directory_entries.h"

namespace tracksplit {
namespace {

/// Follows the link's silence timeout, or covers the dial of a new link.
constexpr Duration isolation_timeout = 200ms;
/// Longer than an election, which resolves the usual case: the leader really has failed.
constexpr Duration disputed_leader_timeout = 700ms;
/// With fewer, the whole cluster counts as down.
constexpr size_t min_merger_count = 2;

}  // namespace

OutageAction OutagePolicy::decide_action(const OutageView& view) {
  const bool may_be_isolated = view.reachable_replica_count == 0 &&
                               (view.disputed_replica_count != 0 || !view.is_coordinator_reachable);
  if ((may_be_isolated && view.leaderless_time >= isolation_timeout) ||
      (view.is_leader_disputed && view.leaderless_time >= disputed_leader_timeout)) {
    return OutageAction::redirect_publisher;
  }
  if (!view.is_coordinator_reachable || view.running_merger_count < min_merger_count) {
    excused_time_ = view.leaderless_time;
  }
  if (view.leaderless_time - excused_time_ < quorum_loss_timeout_) return OutageAction::wait;
  // That log is about to commit, whereas a new one could not even be placed.
  if (view.has_elected_leader && view.running_merger_count < replication_factor) return OutageAction::wait;
  return view.disputed_replica_count == 0 ? OutageAction::abandon_incarnation
                                          : OutageAction::redirect_publisher;
}

}  // namespace tracksplit
