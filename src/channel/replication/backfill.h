#pragma once

#include "channel/replication/membership_change.h"
#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// The possible holders of a log, without this node and the lost ones.
std::vector<NodeId> list_other_holders(const ReplicaEnvironment& environment, const Membership& membership,
                                       const Placement& placement);

/// Fetches the entries before a log's base, newest first, from all their holders in turn. Those entries are
/// committed, so it needs no leader and no term.
class Backfill {
 public:
  Backfill(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
      : environment_(environment), log_(log), placement_(placement) {}

  /// Sends the next request if one is due. Call it while the log's history is missing.
  void request_next_chunk(bool is_leader, bool stalls_viewers);
  /// In a zone outage, most logs get a new holder at once, and the links are at their fullest. The entries
  /// are still on the silent holder's disk, the new ones soon form a head, and the history expires, so the
  /// copy waits. See journal/zone-recovery.md.
  bool is_deferred(ReplicaDuty duty, bool is_leader) const;
  /// Call it instead of request_next_chunk while the copy is deferred.
  void release_slots() { slot_ = fetch_ = nullptr; }
  void handle_reply(NodeId peer, const HistoryReply& reply);

 private:
  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  const Instant start_time_ = environment_.now;

  /// The peer of the latest request, and the transfer slot that the request holds until its reply.
  NodeId holder_ = NodeId::none;
  std::shared_ptr<void> slot_;
  /// That request has brought no entry so far.
  bool has_holder_refused_ = false;
  /// From the WorkBudget, until the chunk is synced.
  std::shared_ptr<void> fetch_;
  /// The log's base, and the peers that lack that entry.
  EntryId requested_entry_;
  std::vector<NodeId> absent_holders_;
  bool is_second_round_ = false;
  /// How far each peer has expired its log. One that is low on space does so early.
  std::map<NodeId, LogIndex> expired_indexes_;
  Instant next_request_time_;
  Instant next_absent_request_time_;
};

}  // namespace tracksplit
