#include "roles/ingest/outage_policy.h"

#include <utility>

namespace tracksplit {

OutageAction OutagePolicy::decide_action(const ChannelOutage& outage, Instant now) {
  // The detection of a failure, an election and the first commit.
  const Duration failover_time = 3 * timing_.silence_timeout;
  if (!outage.is_coordinator_responsive) recovery_end_time_ = now + quorum_loss_timeout_;
  const bool is_loss_confirmed =
      outage.has_failed_majority() ||
      (outage.leaderless_time >= quorum_loss_timeout_ && now >= recovery_end_time_);
  const bool is_request_due = now >= next_request_time_ || (is_loss_confirmed && !is_loss_confirmed_);
  // Healthy mergers commit again just after they detect a failure. The coordinator knows whether a slow disk
  // prevents that, and the output may have stalled before the merger failed, so it is asked early.
  const bool is_failing_over =
      outage.has_unconfirmed_failure || (!outage.unreachable_mergers.empty() && outage.leaderless_time > 0us);
  const Duration min_stall_time = is_failing_over && !is_loss_confirmed ? failover_time / 2 : failover_time;
  if (outage.stall_time >= min_stall_time && outage.is_coordinator_responsive && is_request_due &&
      !is_request_pending_) {
    is_request_pending_ = true;
    next_request_time_ = now + std::min(outage.stall_time / 4, failover_time);
    if (outage.stall_time < failover_time)
      next_request_time_ = std::min(next_request_time_, now + failover_time - outage.stall_time);
    is_loss_confirmed_ = is_loss_confirmed;
    return is_loss_confirmed_ ? OutageAction::request_successor : OutageAction::report_stall;
  }
  // Another ingest would measure the stall from its start again.
  if (is_request_pending_ && outage.is_coordinator_responsive)
    return outage.is_probably_cut_off(timing_) ? OutageAction::redirect_publisher : OutageAction::wait;
  if (outage.is_cut_off(timing_, failover_time + timing_.silence_timeout / 2) ||
      outage.is_stalled_by_partition(timing_))
    return OutageAction::redirect_publisher;
  return outage.may_be_cut_off(timing_) ? OutageAction::advise_switch : OutageAction::wait;
}

bool OutagePolicy::should_report_backlog(Duration backlog, Instant now) {
  if (backlog < max_output_delay - 4 * max_commit_queue_time || is_request_pending_ ||
      now < next_request_time_)
    return false;
  is_request_pending_ = true;
  is_loss_confirmed_ = false;
  next_request_time_ = now + load_report_interval;
  return true;
}

void OutagePolicy::handle_answer(bool is_cluster_available, Instant now) {
  is_request_pending_ = false;
  if (is_loss_confirmed_ && !is_cluster_available) recovery_end_time_ = now + quorum_loss_timeout_;
}

}  // namespace tracksplit
