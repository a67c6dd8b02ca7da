#pragma once

#include <map>
#include <set>

#include "channel/replication/membership_change.h"
#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// The recovery leader's part of a forced takeover: it seals the holders of the log, decides whether their
/// answers prove that nothing is lost, and copies the most current log. models/takeover.pml checks the rules.
class Takeover {
 public:
  /// The local log is the adopted one.
  struct Adoption {
    bool is_lossless = false;
    /// See GenerationRecord::shared_index.
    LogIndex shared_index{};
  };

  /// The replica has adopted the term of the last generation of `placement`, which follows the directory.
  /// Pass its own answers to handle_answer like those of its peers.
  Takeover(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement);

  /// The round whose answer this node owes itself.
  std::optional<uint32_t> find_own_round() const;
  const Adoption* find_adoption() const { return std::get_if<Adoption>(&phase_); }
  /// Only with an adoption. `shared_bundle_ends` follow from its shared index.
  GenerationRecord make_record(std::vector<BundleIndex> shared_bundle_ends) const;

  /// Withdraws the adoption. Unless a peer repairs that entry first, the next one ends before it.
  void handle_unreadable_entry(LogIndex index);
  void handle_answer(NodeId peer, const SealAnswer& answer);
  void handle_entries(NodeId peer, RecoveryEntries message);
  void handle_ingest_seal(NodeId ingest, std::optional<SourceTime> released_bound);
  void handle_link_up(NodeId peer);
  /// Repeats requests and applies the timeouts.
  void handle_tick();

 private:
  struct Sealing {};
  /// A node may answer, restart, and recover from nodes that are not sealed yet. A second answer from the
  /// same process, after all of `nodes` were sealed, excludes that.
  struct Confirming {
    std::set<NodeId> nodes;
    std::set<NodeId> confirmed_nodes;
    Instant start_time;
  };
  struct Fetching {
    NodeId source = NodeId::none;
    bool is_lossless = false;
    /// Doubles whenever it expires, because each request repeats a chunk.
    Duration timeout{};
    Instant request_time;
  };
  using NodePredicate = std::function<bool(NodeId)>;

  void advance_phase();
  void send_seal(NodeId peer);
  /// All nodes that may hold the log, or vote in an earlier generation.
  std::vector<NodeId> list_holders() const;
  /// Returns none if no answer qualifies.
  NodeId find_most_current_node(bool needs_head) const;
  NodeId choose_source() const { return find_most_current_node(/*needs_head=*/true); }
  /// The number and the voters of each generation that may have committed an entry which no answer has.
  std::vector<std::pair<uint32_t, Membership>> list_open_generations() const;
  bool is_lossless(const NodePredicate& is_counted) const;
  /// `timeout` grows with the delay of this node's network.
  bool has_elapsed(Instant start_time, Duration timeout) const;
  /// Whether a cut waits for the first answer of `node`.
  bool is_answer_expected(NodeId node) const;
  bool may_cut() const;
  void start_fetch(bool is_lossless);
  void handle_fetch_timeout();
  /// Asks the source again, and decides anew.
  void abandon_fetch();
  void send_fetch(EntryId position);
  void adopt_log(bool is_lossless);

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  const GenerationEntry generation_;
  std::variant<Sealing, Confirming, Fetching, Adoption> phase_;
  /// Increases with each confirmation.
  uint32_t round_ = 0;
  std::map<NodeId, SealAnswer> answers_;
  std::set<NodeId> asked_nodes_;
  std::optional<LogIndex> unreadable_index_;
  bool is_ingest_sealed_ = false;
  std::optional<SourceTime> released_bound_;
  /// Of the current wait for answers.
  Instant start_time_;
  Instant next_request_time_;
};

}  // namespace tracksplit
