#pragma once

#include "channel/replication/membership_change.h"
#include "channel/replication/replicator.h"

namespace tracksplit {

/// Whether this node is a quorum by itself, but reaches no other node that could store a second copy of its
/// entries. It could commit nothing as the leader.
bool lacks_second_disk(const ReplicaEnvironment& environment, const Membership& membership,
                       const Placement& placement);

/// A leader's decisions during one term: when to write, what is committed, which membership comes next, and
/// when to hand over.
class Leadership {
 public:
  /// Appends the term's first entry. `placement` follows the directory.
  Leadership(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement);

  Replicator& get_replicator() { return replicator_; }
  const Replicator& get_replicator() const { return replicator_; }
  /// The voters that are reachable, caught up and may vote, and hold the history or need not.
  size_t count_complete_voters() const;
  /// The followers that are caught up, but lack history: they still fetch it, or are standbys.
  std::vector<NodeId> list_backfilling_voters() const;
  /// The followers with any of which this leader commits an entry of its term that it has synced itself.
  std::vector<NodeId> list_commit_partners() const;
  /// Returns none if several lag, because the leader itself is then the likely cause.
  NodeId find_lagging_voter() const;

  void request_commit() { commit_deadline_ = Instant::min(); }
  void request_batched_commit();
  /// The time of the next flush that is due without an event.
  Instant get_commit_deadline() const {
    return std::min(commit_deadline_, replicator_.get_holder_deadline());
  }
  /// Sends and writes the new entries if their commit is due, and advances the commit index.
  void flush();
  /// A follower's reply causes a flush anyway, so this disk's sync matters only if it is the slower one.
  bool is_waiting_for_own_sync() const {
    return compute_commit_index(log_.get_last_index()) != log_.get_commit_index() ||
           replicator_.has_late_holder();
  }
  /// Returns false if the leadership ends.
  [[nodiscard]] bool handle_tick();

  void prefetch_members() const { replicator_.prefetch_members(); }

 private:
  LogIndex compute_commit_index(LogIndex own_synced_index) const;
  bool try_change_membership();
  /// Returns a follower to replace if this leader is cut off, and each follower is cut off from another role.
  /// All voters must be caught up.
  NodeId find_obstructing_voter() const;
  /// Whether to hand over to `successor` although the followers form no quorum without this node.
  bool can_relieve_network(NodeId successor) const;
  NodeId choose_successor() const;

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  Instant commit_deadline_ = Instant::min();
  Replicator replicator_;
  Instant start_time_;
  Instant last_write_time_;
  Instant last_quorum_time_ = start_time_;
  Instant last_uncongested_time_ = start_time_;
};

}  // namespace tracksplit
