#pragma once

#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// One round of vote requests, which it sends on construction.
class Campaign {
 public:
  enum class Kind : uint8_t {
    /// Asks about the next term and changes no state, so a false alarm costs only its messages.
    pre_vote,
    /// Starts the next term.
    election,
  };

  Campaign(ReplicaEnvironment& environment, ReplicaLog& log, Kind kind);

  Kind get_kind() const { return kind_; }
  bool is_won() const;
  void handle_grant(NodeId peer, const VoteReply& reply);
  /// `peer` is campaigning too. If it refused earlier because it had a leader, it may grant its vote now.
  void repeat_request_once(NodeId peer);

 private:
  void send_request(NodeId peer);

  ReplicaEnvironment& environment_;
  const ReplicaLog& log_;
  Kind kind_;
  Term term_;
  bool has_repeated_request_ = false;
  std::vector<NodeId> votes_;
};

/// Whether a log that ends with `last_entry` is current enough for the vote of `voter`, whose log is `log`.
bool is_candidate_current(const ReplicaLog& log, NodeId voter, EntryId last_entry);

/// Orders two equally current candidates, differently for each channel so that leaders spread out.
uint64_t compute_candidate_rank(ChannelId channel, NodeId node);

}  // namespace tracksplit
