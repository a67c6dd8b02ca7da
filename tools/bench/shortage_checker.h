#pragma once

// Judges which channels a cluster suspended and ended. The benchmark and the simulator share it.

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/core/time.h"
#include "bench/violations.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit::bench {

using NodeNames = std::set<std::string>;

/// What the publisher of one admitted channel was told, and which nodes carried the channel.
struct ChannelService {
  struct Suspension {
    Duration start{};
    Duration end = Duration::max();
  };

  /// A notice may repeat the previous one.
  void record_suspension(bool is_now_suspended, Duration now);
  void record_nodes(Role role, const NodeNames& nodes);
  bool is_suspended() const { return !suspensions.empty() && suspensions.back().end == Duration::max(); }
  /// The earlier of stop_time and forced_end_time.
  Duration get_end_time() const { return std::min(stop_time, forced_end_time.value_or(stop_time)); }
  Duration get_suspended_time() const;

  std::string name;
  /// Identifiers grow in the order of admission.
  ChannelId first_incarnation = ChannelId::none;
  bool exceeds_reservation = false;
  Duration keyframe_interval{};
  Duration admission_time{};
  /// When the publisher intends to stop.
  Duration stop_time{};
  /// When the cluster ended the channel for lack of capacity.
  std::optional<Duration> forced_end_time;
  std::vector<Suspension> suspensions;
  /// The nodes that carried the channel at any time, and those that always did.
  NodeNames used_nodes;
  std::map<Role, NodeNames> permanent_nodes;
};

/// Reports each channel that was suspended while a lower one on the same `constrained_nodes` was served, or
/// that those nodes ended before it had been suspended for 10 s.
void check_suspensions(std::span<const ChannelService> channels, const NodeNames& constrained_nodes,
                       ViolationLog& violations);

/// Returns the mean number of channels that were served while any was suspended or ended, if there was such a
/// time.
std::optional<double> count_survivors(std::span<const ChannelService> channels);

/// Returns the fewest channels of which the survivors are less than 70%. If a control run with that many and
/// the same faults serves them all, the cluster has kept too few. Empty if the run had no more than that
/// many.
std::optional<uint32_t> compute_control_channel_count(std::span<const ChannelService> channels);

}  // namespace tracksplit::bench
