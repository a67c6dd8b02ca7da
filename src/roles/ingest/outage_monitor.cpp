#include "roles/ingest/outage_monitor.h"

namespace tracksplit {

OutageMonitor::OutageMonitor(IngestContext& context, LeaderStream& stream)
    : context_(context),
      stream_(stream),
      takeovers_(context.takeover_environment, stream.get_key().channel),
      last_progress_time_(context.runtime.get_observed_time()) {
  follow_entry();
}

void OutageMonitor::record_progress() {
  last_progress_time_ = context_.runtime.get_observed_time();
  takeovers_.set_log_behind(false);
}

void OutageMonitor::follow_entry() {
  if (!takeovers_.follow_entry()) return;
  stream_.seal(takeovers_.get_generation_term());
  confirm_seal();
}

void OutageMonitor::record_seal(Term term) {
  stream_.get_history().record_seal(term);
  confirm_seal();
}

bool OutageMonitor::awaits_publisher_seal() const {
  return stream_.get_history().awaits_seal(takeovers_.get_generation_term()) &&
         takeovers_.is_seal_requested();
}

void OutageMonitor::confirm_seal() {
  if (context_.histories.may_confirm_seal(stream_.get_key().channel, stream_.get_history(), takeovers_))
    takeovers_.confirm_seal(stream_.get_released_bound());
}

OutageMonitor::Verdict OutageMonitor::check_progress(Duration backlog) {
  if (!stream_.is_awaiting_progress()) last_progress_time_ = context_.runtime.get_observed_time();
  if (stream_.get_leader_term() < takeovers_.get_generation_term()) confirm_seal();
  const Duration silence = std::min(get_time_without_progress(), takeovers_.get_generation_age());
  // The request of a publisher that does not answer would keep that of its successor from being granted.
  if (!awaits_publisher_seal() || !takeovers_.is_seal_overdue()) {
    // A log that commits too slowly counts as stalled.
    takeovers_.report_stall(std::max({silence, stream_.get_in_flight_time(), backlog}),
                            stream_.get_min_term(), stream_.was_accepted());
  }
  if (silence >= context_.options.links.heartbeat_interval)
    return judge_outage(context_.leaders.describe_outage(stream_.get_key().channel, silence));
  is_switch_advised_ = false;
  return Verdict::wait;
}

OutageMonitor::Verdict OutageMonitor::judge_outage(const ChannelOutage& outage) {
  const Timing& timing = context_.options.links;
  // An operator's stop is final, even if no leader is left to end the stream.
  if (const ChannelEntry* entry = context_.directory.find_channel(stream_.get_key().channel);
      entry != nullptr && (entry->is_ended_by_operator || entry->is_stopped || !entry->shed_reason.empty()) &&
      outage.has_failed_majority() && outage.stall_time >= timing.get_stall_timeout())
    return Verdict::end_channel;
  // A request from another ingest would restart the takeover.
  if (outage.is_coordinator_responsive && takeovers_.reaches_recovery_leader()) return Verdict::wait;
  const Verdict verdict = judge_connectivity(outage, timing);
  return verdict == Verdict::advise_switch && std::exchange(is_switch_advised_, true) ? Verdict::wait
                                                                                      : verdict;
}

OutageMonitor::Verdict OutageMonitor::judge_connectivity(const ChannelOutage& outage, const Timing& timing) {
  // The coordinator is about to agree, and another ingest would measure the stall from its start again.
  if (outage.is_coordinator_responsive && outage.has_responsive_link && outage.has_failed_majority() &&
      outage.stall_time < timing.get_reply_timeout())
    return Verdict::wait;
  // The detection of a failure, an election and the first commit.
  const Duration failover_time = 3 * timing.silence_timeout;
  // After a congestion, the coordinator gives silent mergers the lag allowance before it agrees.
  const bool may_be_taken_over = outage.is_coordinator_responsive && outage.has_failed_majority();
  const Duration resolution_time = may_be_taken_over ? timing.get_reply_timeout() + timing.get_lag_allowance()
                                                     : failover_time + timing.silence_timeout / 2;
  if (outage.is_cut_off(timing, resolution_time) || outage.is_stalled_by_partition(timing) ||
      outage.is_probably_cut_off(timing))
    return Verdict::redirect_publisher;
  return outage.may_be_cut_off(timing) ? Verdict::advise_switch : Verdict::wait;
}

}  // namespace tracksplit
