#pragma once

#include <map>
#include <set>

#include "channel/replication/membership_change.h"
#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// Merges the reply to a RecoveryFetch. Returns the position of the next fetch, or nothing if it is unusable.
std::optional<EntryId> merge_fetched_entries(const ReplicaEnvironment& environment, ReplicaLog& log,
                                             RecoveryEntries message);

/// The restart rule. A replica cannot tell whether its disk was rolled back, so it may have forgotten a vote
/// or an entry that it acknowledged. Each of those is also known to another member of the quorum that relied
/// on it. The replica therefore learns the highest term from its peers before it accepts an append, and holds
/// a log as current as theirs before it votes. If only a lost voter could confirm its log, it does not vote
/// again: new entries might replace ones that viewers have received. The result holds for one generation.
class Recovery {
 public:
  /// `placement` follows the directory. Its nodes are asked too, in case the log names no live member.
  Recovery(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement);

  /// The replica has adopted the highest term, so it may follow a leader.
  bool has_adopted_term() const { return required_entry_.has_value(); }
  bool is_complete() const { return has_required_entry() && !is_unverifiable_; }

  void handle_tick(bool has_leader);
  /// `peer` evidently has a replica now, so an unanswered query is worth repeating at once.
  void repeat_query(NodeId peer);
  /// Returns the term to adopt once the answers suffice.
  std::optional<Term> handle_answer(NodeId peer, const RecoveryAnswer& answer);
  void handle_entries(RecoveryEntries message);
  /// Judges the answers so far; the result also changes when a node is declared lost.
  std::optional<Term> evaluate_answers();

 private:
  bool has_required_entry() const { return required_entry_ && log_.get_last_entry() >= *required_entry_; }
  void start_round();
  /// Returns the peer with the most current log, or none if no log is more current than the local one.
  NodeId find_most_current_peer() const;
  const Membership& get_most_current_membership() const;
  bool has_all_answers(const Membership& membership) const;
  void send_fetch(EntryId position);
  NodeId choose_fetch_peer();

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  uint64_t nonce_ = 0;
  bool is_round_open_ = false;
  std::map<NodeId, RecoveryAnswer> answers_;
  /// The members whose loss was known when the round started.
  std::set<NodeId> lost_members_;
  bool has_skipped_terms_ = false;
  /// This replica and lost voters form a majority, which may have committed entries that no disk holds now.
  bool is_unverifiable_ = false;
  std::optional<EntryId> required_entry_;
  NodeId source_ = NodeId::none;
  /// The recovered voters that answered in the same round as `source_`.
  std::vector<NodeId> other_sources_;
  Instant next_query_time_;
  Instant next_fetch_time_;
  Instant last_progress_time_;
};

}  // namespace tracksplit
