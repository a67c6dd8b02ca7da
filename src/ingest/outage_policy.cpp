#include "ingest/outage_policy.h"

#include <utility>

namespace tracksplit {

OutageAction OutagePolicy::decide_action(const ChannelOutage& outage, bool is_coordinator_reachable,
                                         Instant now) {
  // The detection of a failure, an election and the first commit.
  const Duration failover_time = 3 * timing_.silence_timeout;
  if (!is_coordinator_reachable) recovery_end_time_ = now + quorum_loss_timeout_;
  const bool lacks_quorum = outage.has_failed_majority()
                                ? outage.stall_time >= failover_time
                                : outage.leaderless_time >= quorum_loss_timeout_ && now >= recovery_end_time_;
  if (lacks_quorum && is_coordinator_reachable && now >= next_request_time_ &&
      !std::exchange(is_request_pending_, true))
    return OutageAction::request_successor;
  // Another ingest would measure the stall from its start again.
  const bool awaits_answer = is_request_pending_ && is_coordinator_reachable;
  return !awaits_answer && outage.is_cut_off(timing_, failover_time + timing_.silence_timeout / 2)
             ? OutageAction::redirect_publisher
             : OutageAction::wait;
}

void OutagePolicy::handle_answer(bool is_cluster_available, Instant now) {
  is_request_pending_ = false;
  next_request_time_ = now + timing_.silence_timeout / 2;
  if (!is_cluster_available) recovery_end_time_ = now + quorum_loss_timeout_;
}

}  // namespace tracksplit
