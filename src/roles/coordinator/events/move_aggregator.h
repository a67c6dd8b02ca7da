#pragma once

#include "protocol/peer/activity_messages.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/events/event_limiter.h"

namespace tracksplit {

/// Joins the moves of one cause, from all mergers, into one event, because one failure moves hundreds of
/// tracks.
class MoveAggregator {
 public:
  explicit MoveAggregator(ClusterState& state) : state_(state) {}

  /// `unix_time` is when the track moved.
  void add_move(const TrackMove& move, Duration unix_time);
  /// Records the groups that are complete.
  void record_events();
  /// Returns what record_events would record for the moves so far.
  std::vector<ClusterEvent> list_pending_events() const;

 private:
  struct Group {
    ClusterEvent event;
    Instant first_report_time;
    Instant last_report_time;
  };

  ClusterState& state_;
  /// By previous processor and reason.
  std::map<std::pair<NodeId, std::string>, Group> groups_;
  EventLimiter limiter_;
};

}  // namespace tracksplit
