#include "roles/ingest/outage_monitor.h"

#include "protocol/peer/takeover_messages.h"

namespace tracksplit {

OutageMonitor::OutageMonitor(IngestContext& context, LeaderStream& stream)
    : context_(context),
      stream_(stream),
      last_progress_time_(context.runtime.get_observed_time()),
      generation_time_(last_progress_time_) {
  follow_entry();
}

void OutageMonitor::record_progress() {
  last_progress_time_ = context_.runtime.get_observed_time();
  is_log_behind_ = false;
}

void OutageMonitor::record_log_behind() {
  is_log_behind_ = true;
  request_takeover(get_time_without_progress());
}

void OutageMonitor::follow_entry() {
  const ChannelEntry* entry = find_entry();
  if (entry == nullptr || entry->get_generation_term() <= generation_term_) return;
  generation_term_ = entry->get_generation_term();
  generation_time_ = context_.runtime.get_observed_time();
  is_log_behind_ = false;
  stream_.seal(generation_term_);
  confirm_seal();
}

void OutageMonitor::confirm_seal() {
  if (stream_.get_leader_term() >= generation_term_) return;
  const ChannelEntry* entry = find_entry();
  if (entry == nullptr || entry->generations.empty()) return;
  const GenerationEntry& generation = entry->generations.back();
  if (generation.is_established || generation.ingest != context_.directory.get_self_id()) return;
  for (Link* link : context_.leaders.list_member_links(entry->id)) {
    if (link->get_peer() == generation.get_recovery_leader())
      link->send(IngestSealed{entry->id, generation.term, stream_.get_released_bound()});
  }
}

OutageMonitor::Verdict OutageMonitor::check_progress(Duration backlog) {
  const Timing& timing = context_.options.links;
  const Instant now = context_.runtime.get_observed_time();
  if (!stream_.is_awaiting_progress()) last_progress_time_ = now;
  confirm_seal();
  const Duration generation_age = now - generation_time_;
  const Duration silence = std::min(get_time_without_progress(), generation_age);
  // A log that commits too slowly counts as stalled.
  const Duration stall_time =
      std::max({silence, stream_.get_in_flight_time(), std::min(backlog, generation_age)});
  if (now >= next_request_time_ && (is_log_behind_ || stall_time >= timing.get_retry_delay()))
    request_takeover(stall_time);
  if (silence >= timing.heartbeat_interval)
    return judge_outage(context_.leaders.describe_outage(stream_.get_key().channel, silence));
  is_switch_advised_ = false;
  return Verdict::wait;
}

void OutageMonitor::request_takeover(Duration stall_time) {
  const ChannelId channel = stream_.get_key().channel;
  next_request_time_ = context_.runtime.get_observed_time() +
                       std::clamp(stall_time / 5, context_.options.links.heartbeat_interval,
                                  std::max(context_.options.links.heartbeat_interval, load_report_interval));
  context_.directory.request_takeover(
      {.channel = channel,
       .generation_term = generation_term_,
       .highest_term = stream_.get_min_term(),
       .stall_time = stall_time,
       .unreachable_mergers = context_.leaders.describe_outage(channel, stall_time).unreachable_mergers,
       .is_log_behind = is_log_behind_,
       .is_publishing = stream_.was_accepted()});
}

OutageMonitor::Verdict OutageMonitor::judge_outage(const ChannelOutage& outage) {
  const Timing& timing = context_.options.links;
  // An operator's stop is final, even if no leader is left to end the stream.
  if (const ChannelEntry* entry = find_entry();
      entry != nullptr && (entry->is_ended_by_operator || entry->is_stopped || !entry->shed_reason.empty()) &&
      outage.has_failed_majority() && outage.stall_time >= timing.get_stall_timeout())
    return Verdict::end_channel;
  // The coordinator is about to agree, and another ingest would measure the stall from its start again.
  if (outage.is_coordinator_responsive && outage.has_responsive_link && outage.has_failed_majority() &&
      outage.stall_time < timing.get_reply_timeout())
    return Verdict::wait;
  // The detection of a failure, an election and the first commit.
  const Duration failover_time = 3 * timing.silence_timeout;
  if (outage.is_cut_off(timing, failover_time + timing.silence_timeout / 2) ||
      outage.is_stalled_by_partition(timing))
    return Verdict::redirect_publisher;
  return outage.may_be_cut_off(timing) && !std::exchange(is_switch_advised_, true) ? Verdict::advise_switch
                                                                                   : Verdict::wait;
}

}  // namespace tracksplit
