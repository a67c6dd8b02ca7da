#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/core/time.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit::bench {

/// The longest gap, added delay or time without processing that the promises allow.
inline constexpr Duration max_resume_time = 2s;

using NodeNames = std::set<std::string>;

struct TimeInterval {
  Duration start{};
  Duration end = Duration::max();
};

/// What the publisher of one admitted channel was told, and which nodes carried the channel.
struct ChannelService {
  /// The least delay at which the guarantees allow a suspension.
  static constexpr Duration min_overdue_delay = max_resume_time / 2;
  /// Enough to suspend channels again that have just resumed as a test for spare capacity.
  static constexpr Duration min_late_delay = max_resume_time / 4;

  /// A notice may repeat the previous one.
  void record_suspension(bool is_now_suspended, Duration now);
  /// The unit that was sent at `send_time` has been acknowledged or rejected.
  void record_outcome(Duration send_time, Duration now);
  void record_nodes(Role role, const NodeNames& nodes);

  bool is_suspended() const { return !suspensions.empty() && suspensions.back().end == Duration::max(); }
  bool is_interrupted() const { return !suspensions.empty() || forced_end_time; }
  /// The earlier of stop_time and forced_end_time.
  Duration get_end_time() const { return std::min(stop_time, forced_end_time.value_or(stop_time)); }
  /// Counts from `start` to the end of the channel.
  Duration get_suspended_time(Duration start = {}) const;
  /// The times at which the channel was admitted, and neither suspended nor ended.
  std::vector<TimeInterval> list_served_intervals() const;

  std::string name;
  /// Identifiers grow in the order of admission.
  ChannelId first_incarnation = ChannelId::none;
  int16_t priority = 0;
  bool exceeds_reservation = false;
  Duration keyframe_interval{};
  Duration admission_time{};
  /// When the publisher intends to stop.
  Duration stop_time{};
  /// When the cluster ended the channel for lack of capacity.
  std::optional<Duration> forced_end_time;
  /// Such an end needs no suspension.
  bool was_ended_by_full_disk = false;
  std::vector<TimeInterval> suspensions;
  /// The times at which a unit had waited for its outcome for at least min_late_delay. A wait counts
  /// only up to the notice of a suspension.
  std::vector<TimeInterval> late_intervals;
  /// The same for min_overdue_delay.
  std::vector<TimeInterval> overdue_intervals;
  /// The nodes that carried the channel at any time, and those that always did.
  NodeNames used_nodes;
  std::map<Role, NodeNames> permanent_nodes;
};

}  // namespace tracksplit::bench
