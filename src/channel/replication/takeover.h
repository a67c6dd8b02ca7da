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
  /// It needs a handle_tick after each sync, and the replica need not fetch its history meanwhile.
  bool is_fetching_head() const;
  /// Only with an adoption. `shared_bundle_ends` follow from its shared index.
  GenerationRecord make_record(std::vector<BundleIndex> shared_bundle_ends) const;

  /// Withdraws the adoption. Unless a peer repairs that entry first, the next one ends before it.
  void handle_unreadable_entry(LogIndex index);
  void handle_answer(NodeId peer, const SealAnswer& answer);
  void handle_entries(NodeId peer, RecoveryEntries message);
  void handle_history(NodeId peer, const HistoryReply& reply);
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
    /// These have confirmed before their seal was synced.
    std::set<NodeId> unsynced_nodes;
    Instant start_time;
  };
  struct Fetching {
    NodeId source = NodeId::none;
    uint64_t nonce = 0;
    /// If set, nothing is merged: the reply only shows whether the source has this entry.
    std::optional<EntryId> compared_entry;
    bool is_lossless = false;
    /// Doubles whenever it expires, because each request repeats a chunk.
    Duration timeout{};
    Instant request_time;
  };
  /// Joins a log with a head and a more current one without. One of them is the local log, and `peer` has the
  /// other part. The takeover then decides anew.
  struct Joining {
    enum class Part : uint8_t { head, tail };

    NodeId peer = NodeId::none;
    Part part = Part::tail;
    /// These two are those of a tail's RecoveryFetch.
    uint64_t nonce = 0;
    EntryId position;
    Instant progress_time;
    Instant next_request_time;
  };
  using NodePredicate = std::function<bool(NodeId)>;

  static Membership make_membership(const GenerationEntry& generation);
  static uint32_t get_log_generation(const SealAnswer& answer);

  void advance_phase();
  void send_seal(NodeId peer);
  /// All nodes that may hold the log, or vote in an earlier generation.
  std::vector<NodeId> list_holders() const;
  /// The number and the voters of each generation that may have committed an entry which no answer has.
  std::vector<std::pair<uint32_t, Membership>> list_open_generations() const;
  bool is_lossless(const NodePredicate& is_counted) const;
  /// `timeout` grows with the delay of this node's network.
  bool has_elapsed(Instant start_time, Duration timeout) const;
  /// Whether `node` is known as a member of an earlier generation.
  bool is_earlier_member(NodeId node) const;
  /// Whether a cut waits for the first answer of `node`.
  bool is_answer_expected(NodeId node) const;
  bool is_any_answer_expected() const;
  bool has_all_answers() const;
  bool may_cut() const;
  void start_fetch(bool is_lossless);
  void start_comparison(NodeId source, EntryId entry);
  void handle_fetch_timeout();
  /// Asks the source again, and decides anew.
  void abandon_fetch();
  void send_fetch(EntryId position);
  /// The local log has all entries of the source.
  void finish_fetch(bool is_lossless);
  void adopt_log(bool is_lossless);

  // takeover_tail.cpp
  /// Returns a node without a head whose log may continue one that ends with `last_entry`, or none.
  NodeId find_tail_holder(EntryId last_entry) const;
  void start_join(NodeId peer, Joining::Part part);
  void continue_join();
  void merge_tail(RecoveryEntries message);
  void end_join();

  // takeover_source.cpp
  /// Returns none if no answer qualifies. A source needs its head, and a generation that is not excluded.
  NodeId find_most_current_node(bool is_source) const;
  NodeId choose_source() const { return find_most_current_node(/*is_source=*/true); }
  /// The last committed entry of the logs before `generation_number` that could be adopted.
  EntryId find_earlier_commit(uint32_t generation_number) const;
  /// Neither the directory nor an answer shows a commit in `generation`, or in a later one.
  bool may_be_uncommitted(const GenerationEntry& generation) const;
  bool is_proven_uncommitted(const GenerationEntry& generation) const;
  /// `match` is the last entry of `source` up to `entry`. `next_term` is that of the next one, or zero.
  void record_comparison(NodeId source, EntryId entry, EntryId match, Term next_term);
  /// Excludes the logs that have committed nothing since a cut, and lack a committed entry of an earlier log.
  /// Returns false while that decision awaits a message.
  bool exclude_uncommitted_logs();

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  const GenerationEntry generation_;
  std::variant<Sealing, Confirming, Fetching, Joining, Adoption> phase_;
  /// Increases with each confirmation.
  uint32_t round_ = 0;
  std::map<NodeId, SealAnswer> answers_;
  std::set<NodeId> asked_nodes_;
  /// The tail holders for which a join has been tried.
  std::set<NodeId> joined_nodes_;
  /// By a log's generation and a compared entry: if the log lacks it, the term in which that log continues.
  std::map<std::pair<uint32_t, EntryId>, std::optional<Term>> missing_entries_;
  std::set<uint32_t> excluded_generations_;
  std::optional<LogIndex> unreadable_index_;
  bool is_ingest_sealed_ = false;
  std::optional<SourceTime> released_bound_;
  /// Of the current wait for answers.
  Instant start_time_;
  Instant next_request_time_;
};

}  // namespace tracksplit
