#include "adapters/links/failure_detector.h"

#include "protocol/client/client_messages.h"

namespace tracksplit {

Duration FailureDetector::send_heartbeat_if_due(ManagedLink& link) const {
  const Instant now = runtime_.now();
  const auto get_allowance = [&] { return link.is_idle_ ? get_idle_allowance() : 0us; };
  // Heartbeats are sent at 4/5 of their interval, so that one pass serves many links. A link that carries 30
  // frames a second is never silent for that long.
  if (now - link.last_send_time_ >= get_allowance() + timing_.heartbeat_interval * 4 / 5) {
    // A control link exists to detect the failure of a node that has no work.
    const bool is_idle = runtime_.get_observed_time() - link.last_work_time_ >= get_idle_timeout() &&
                         link.get_peer_role() != Role::coordinator;
    if (link.get_queued_size() == 0) {
      is_idle ? link.send(IdleHeartbeat{}) : link.send(Heartbeat{});
      link.is_idle_ = is_idle;
    }
    link.last_send_time_ = now;
  }
  return link.last_send_time_ + get_allowance() + timing_.heartbeat_interval - now;
}

Duration FailureDetector::measure_silence(const ManagedLink& link, Instant observed_time) const {
  const Duration silence = observed_time - link.silence_start;
  if (!link.is_peer_idle_) return silence;
  if (!link.request_time_) return silence - get_idle_allowance();
  // The answer has the same slack as a heartbeat that is sent early.
  const Duration due_delay = link.round_trip_time_ + timing_.heartbeat_interval / 5;
  return std::max(silence - get_idle_allowance(),
                  observed_time - *link.request_time_ - due_delay + timing_.heartbeat_interval);
}

void FailureDetector::record_arrival(ManagedLink& link, Instant arrival_time) {
  const Duration gap = measure_silence(link, arrival_time);
  link.silence_start = arrival_time;
  if (link.request_time_ < arrival_time) link.request_time_.reset();
  if (gap > timing_.heartbeat_interval)
    network_.add_lateness(link, arrival_time,
                          std::min(gap, timing_.silence_timeout) - timing_.heartbeat_interval);
}

void FailureDetector::record_message(ManagedLink& link, MessageType type) const {
  if (type == Heartbeat::type || type == IdleHeartbeat::type)
    link.is_peer_idle_ = type == IdleHeartbeat::type;
  if (!is_work_message(type)) return;
  link.is_peer_idle_ = false;
  link.last_work_time_ = runtime_.get_observed_time();
  if (std::exchange(link.is_idle_, false)) link.send(Heartbeat{});
}

FailureDetector::Judgement FailureDetector::judge_silence(const ManagedLink& link) const {
  const Instant observed_time = runtime_.get_observed_time();
  const Duration silence =
      measure_silence(link, observed_time) -
      (link.is_peer_lagging || runtime_.is_starved() ? timing_.get_lag_allowance() : 0us);
  if (silence < timing_.get_suspicion_timeout())
    return {Verdict::responsive, timing_.get_suspicion_timeout() - silence};
  // The timeout grows with the event loop's lag. Handling a false alarm takes CPU time, which on a busy node
  // delays more input and causes further false alarms.
  const Duration jitter = std::max({link.jitter_.get_jitter(observed_time), network_.get_congestion_jitter(),
                                    16 * runtime_.get_lag() - timing_.heartbeat_interval});
  const Duration suspicion_timeout =
      timing_.get_suspicion_timeout(std::max(jitter, network_.get_common_lateness()));
  if (silence < suspicion_timeout) return {Verdict::responsive, suspicion_timeout - silence};
  const Duration failure_timeout = timing_.get_failure_timeout(jitter);
  if (silence < failure_timeout) return {Verdict::suspected, failure_timeout - silence};
  return {silence < timing_.close_timeout ? Verdict::failed : Verdict::disconnected};
}

void FailureDetector::probe_idle_links(std::span<ManagedLink* const> links) {
  is_probe_due_ = false;
  // However often links are suspected, probes cost less than the heartbeats of busy links.
  next_probe_time_ = runtime_.now() + timing_.get_retry_delay();
  for (ManagedLink* link : links) {
    if (!link->is_up_ || !link->is_peer_idle_ || link->request_time_) continue;
    network_.send_echo(*link);
    link->expect_answer();
  }
}

}  // namespace tracksplit
