#pragma once

#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// A follower's side of replication under one leader: it stores entries, and acknowledges the synced ones.
class Following {
 public:
  Following(ReplicaEnvironment& environment, ReplicaLog& log, NodeId leader)
      : environment_(environment), log_(log), leader_(leader) {}

  NodeId get_leader() const { return leader_; }
  /// The leader could not commit without this follower, because another voter is down or lags.
  bool is_needed() const { return is_needed_; }
  /// The latest Append ended before the leader's commit index.
  bool is_catching_up() const { return is_catching_up_; }
  /// Each append resets the suspicion.
  bool is_leader_suspected() const { return is_leader_suspected_; }
  void set_leader_suspected(bool is_suspected) { is_leader_suspected_ = is_suspected; }

  /// Returns the refusal, if any.
  std::optional<AppendReply> handle_append(Append message);
  /// Returns the acknowledgement that is due, if any.
  std::optional<AppendReply> take_acknowledgement();

 private:
  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  NodeId leader_;
  uint32_t round_ = 0;
  /// The log equals the leader's up to here.
  LogIndex matched_index_{};
  LogIndex acknowledged_index_{};
  bool is_reply_requested_ = false;
  bool is_needed_ = true;
  bool is_catching_up_ = false;
  bool is_leader_suspected_ = false;
};

}  // namespace tracksplit
