#pragma once

#include <optional>

#include "core/time.h"

namespace tracksplit {

/// What an ingest knows about a channel that has no working leader.
struct OutageView {
  Duration leaderless_time{};
  bool is_coordinator_reachable = false;
  size_t reachable_replica_count = 0;
  /// Replicas that this ingest cannot reach although the directory lists them as running.
  size_t disputed_replica_count = 0;
  /// The last announced leader is one of the disputed replicas.
  bool is_leader_disputed = false;
  /// A leader is reachable and has not refused the stream. It has a quorum, but may be waiting for a lagging
  /// replica before it can commit.
  bool has_elected_leader = false;
  /// Mergers that the directory lists as up, whether they hold the channel or not.
  size_t running_merger_count = 0;
};

enum class OutageAction : uint8_t {
  wait,
  /// The fault may be this ingest's. Another one may do better, and moving loses nothing.
  redirect_publisher,
  /// The log cannot commit, although the cluster as a whole is running.
  abandon_incarnation,
};

/// Decides when to stop waiting for a channel's leader. Abandoning an incarnation leaves the outcome of its
/// unacknowledged units unknown, so it needs the coordinator's agreement about every unreachable replica.
class OutagePolicy {
 public:
  explicit OutagePolicy(Duration quorum_loss_timeout) : quorum_loss_timeout_(quorum_loss_timeout) {}

  /// Call periodically during an outage.
  OutageAction decide_action(const OutageView& view);
  /// The channel has a leader again.
  void reset() { excused_time_ = {}; }

 private:
  Duration quorum_loss_timeout_;
  /// The leaderless time at which the whole cluster was last seen down. Replicas get the full timeout to
  /// recover from then on.
  Duration excused_time_{};
};

}  // namespace tracksplit
