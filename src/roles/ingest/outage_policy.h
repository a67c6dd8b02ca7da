#pragma once

#include "adapters/directory/channel_outage.h"

namespace tracksplit {

enum class OutageAction : uint8_t {
  wait,
  /// Tell a publisher that can hedge to do so.
  advise_switch,
  /// The fault may be this ingest's. Another one may do better, and moving loses nothing.
  redirect_publisher,
  /// The log seems to have no quorum. The coordinator decides whether a new incarnation replaces it.
  request_successor,
  /// The same without evidence; see LostIncarnation::is_only_stalled.
  report_stall,
};

/// Decides when to stop waiting for a channel's leader.
class OutagePolicy {
 public:
  OutagePolicy(const Timing& timing, Duration quorum_loss_timeout)
      : timing_(timing), quorum_loss_timeout_(quorum_loss_timeout) {}

  /// Call periodically. After request_successor and report_stall, call handle_answer.
  OutageAction decide_action(const ChannelOutage& outage, Instant now);
  /// A log that commits too slowly counts as stalled. If it returns true, act as for report_stall.
  bool should_report_backlog(Duration backlog, Instant now);
  /// `is_cluster_available` is false if the coordinator was away, lacked mergers or disputed a failure.
  void handle_answer(bool is_cluster_available, Instant now);

 private:
  Timing timing_;
  Duration quorum_loss_timeout_;
  bool is_request_pending_ = false;
  /// The latest request was request_successor.
  bool is_loss_confirmed_ = false;
  Instant next_request_time_ = Instant::min();
  /// Mergers that return from an outage of the whole cluster may be recovering until then.
  Instant recovery_end_time_ = Instant::min();
};

}  // namespace tracksplit
