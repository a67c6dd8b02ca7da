#include "roles/ingest/outage_monitor.h"

namespace tracksplit {
namespace {

/// True if `entry` may be stopping only because its last copy holds the end that the publisher of `stream`
/// has sent, on this connection or an earlier one.
bool may_have_own_end(const ChannelEntry& entry, const LeaderStream& stream) {
  return !entry.is_ended_by_operator && !entry.is_stopped && entry.shed_reason.empty() &&
         (stream.is_end_sent() || stream.is_resumption_pending());
}

}  // namespace

OutageMonitor::Verdict OutageMonitor::check_progress(const LeaderStream& stream, Duration backlog) {
  const ChannelId channel = stream.get_key().channel;
  const Instant now = context_.runtime.get_observed_time();
  if (!stream.is_awaiting_progress()) last_progress_time_ = now;
  if (policy_.should_report_backlog(backlog, now)) {
    request_successor({.id = channel, .is_only_stalled = true});
    return Verdict::wait;
  }
  if (now - last_progress_time_ < context_.options.links.heartbeat_interval) {
    is_switch_advised_ = false;
    return Verdict::wait;
  }
  const ChannelEntry* entry = context_.directory.find_channel(channel);
  const ChannelOutage outage = context_.leaders.describe_outage(channel, now - last_progress_time_);
  has_failed_majority_ = outage.has_failed_majority();
  switch (policy_.decide_action(outage, now)) {
    case OutageAction::wait:
      break;
    case OutageAction::advise_switch:
      return std::exchange(is_switch_advised_, true) ? Verdict::wait : Verdict::advise_switch;
    case OutageAction::redirect_publisher:
      return Verdict::redirect_publisher;
    case OutageAction::request_successor:
      // An operator's stop is final, even if no leader is left to end the stream.
      if (entry != nullptr && entry->state == ChannelState::stopping && !may_have_own_end(*entry, stream))
        return Verdict::end_channel;
      // An ended stream needs no successor. Its last acknowledgement is sent when the log has a quorum again.
      if (entry != nullptr && entry->state >= ChannelState::stopping) {
        policy_.handle_answer(true, now);
      } else {
        request_successor({channel, outage.unreachable_mergers});
      }
      break;
    case OutageAction::report_stall:
      request_successor(
          {.id = channel, .unreachable_mergers = outage.unreachable_mergers, .is_only_stalled = true});
  }
  return Verdict::wait;
}

void OutageMonitor::request_successor(const LostIncarnation& lost_incarnation) {
  // A successor interrupts the lost incarnation in the directory.
  context_.directory.open_channel(
      request_, lost_incarnation, lifetime_.guard_callback([this](const auto& result) {
        const Error* error = std::get_if<Error>(&result);
        policy_.handle_answer(error == nullptr || error->code != ErrorCode::unavailable,
                              context_.runtime.get_observed_time());
        on_answer_();
      }));
}

}  // namespace tracksplit
