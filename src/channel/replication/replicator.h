#pragma once

#include <vector>

#include "channel/replication/holder_timer.h"
#include "channel/replication/membership_change.h"
#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// The leader's side of replication for one term: what each follower has, and what to send it next.
///
/// With two payload copies, one follower is a *holder*, which gets every entry. The other is a *standby*. It
/// skips to entries that the holders have synced, and so votes like any follower that lags slightly. It gets
/// entries, as a *substitute*, only while a holder is late. Every stored entry has its payload.
class Replicator {
 public:
  /// Construct it before the term's first entry is appended. `placement` follows the directory.
  Replicator(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement);

  /// Follows the log's current membership.
  void update_followers();
  void send_new_entries();
  /// Starts or ends a substitution. Call it after each advance of the commit index, and at the deadline.
  void check_holders();
  /// For `duration`, every follower stores the head, so that a takeover has a survivor.
  void require_third_head(Duration duration) { third_head_end_time_ = environment_.now + duration; }
  Instant get_holder_deadline() const { return holder_timer_.get_deadline(); }
  /// A sync of the leader's own disk can end the substitution.
  bool has_late_holder() const { return log_.has_standbys() && holder_timer_.is_late(); }
  void handle_tick();
  void handle_reply(NodeId peer, const AppendReply& reply);
  void handle_read(const LogRead& read, LogSuffix suffix);
  /// `peer` may have lost messages or entries, so its position must be found again.
  void restart_follower(NodeId peer);

  void prefetch_members() const { prefetch_elements(followers_); }

  LogIndex get_synced_index(NodeId peer) const;
  /// Returns the highest index that two members have synced, counting the leader and the learners.
  LogIndex compute_two_disk_index(LogIndex own_synced_index) const;
  /// `peer` has synced nearly all entries, or has skipped them as a standby.
  bool is_caught_up(NodeId peer) const;
  /// `peer` could lead, whatever roles it is cut off from.
  bool is_ready_to_lead(NodeId peer) const;
  /// `peer` is ready to lead, and is cut off from no role that this leader reaches.
  bool can_take_leadership(NodeId peer) const;
  /// `peer` is sent each entry as it is appended, however many are still on their way.
  bool can_lead_after_queued_entries(NodeId peer) const;
  CutOffMask get_cut_off_mask(NodeId peer) const { return find_follower(peer)->cut_off_mask; }
  /// `peer` is caught up and may vote, and either it holds the history or enough holders do.
  bool is_complete(NodeId peer) const;
  bool has_all_entries(NodeId peer) const { return has_all_entries(*find_follower(peer)); }

 private:
  enum class Mode : uint8_t {
    /// Only empty appends are sent, until the follower reports its position.
    probing,
    /// One chunk of the head at a time, or two if commits wait for them. The follower fetches older entries
    /// by itself.
    catching_up,
    streaming,
    /// Only empty appends are sent, which let the follower skip to the held index.
    skipping,
  };
  struct Follower {
    NodeId node = NodeId::none;
    Mode mode = Mode::streaming;
    uint32_t round = 0;
    LogIndex next_index{};
    LogIndex synced_index{};
    /// Apart from `cut_off_mask`.
    bool can_lead = false;
    CutOffMask cut_off_mask = 0;
    bool is_complete = false;
    bool is_busy = false;
    /// Assumed of a voter until its first reply.
    bool has_head = true;
    ReplicaDuty duty = ReplicaDuty::holder;
    /// As of the last tick: too few others hold the entries, so it must not finish a drain.
    bool has_needed_copy = false;
    /// Of ReplicaEnvironment::count_shared_domains.
    int shared_domain_count = 0;
    /// When it was last able to lead, and caught up or making progress.
    Instant healthy_time;
    /// It has failed, and another follower has become a holder in its place.
    bool is_replaced = false;
    /// As of the last tick: no quorum is caught up without this follower.
    bool is_needed = true;
    bool is_reading = false;
    Instant last_send_time;
    std::shared_ptr<void> catch_up_slot;
    /// See WorkBudget::try_send_head.
    std::shared_ptr<Instant> head_chunk_time;
    Transfer transfer = Transfer::head;
    /// The next chunk is read once this index is synced, and the one after it once last_chunk_index is. While
    /// skipping, they are the last two positions that were sent.
    LogIndex awaited_index{};
    LogIndex last_chunk_index{};
    /// An entry that had been sent by `timed_since`.
    LogIndex timed_index{};
    Instant timed_since;
  };

  const Follower* find_follower(NodeId node) const;
  Follower* find_follower(NodeId node);
  void rewind_follower(Follower& follower, Mode mode, LogIndex next_index);
  void send_suffix(Follower& follower, LogSuffix suffix);
  void stream_entries(Follower& follower);
  uint64_t make_read_token(const Follower& follower) const;
  bool is_needed_for_commit(NodeId peer) const;
  /// Returns the last entry that a follower may skip.
  LogIndex find_skip_index() const;
  void check_sync_delay(Follower& follower);
  void continue_catch_up(Follower& follower);
  /// Such a follower would have to fetch the head anyway, so it need not be sent any committed entry.
  bool may_skip_to_commit(const Follower& follower) const {
    return log_.has_standbys() && !follower.has_head;
  }

  // replicator_duties.cpp
  void sort_followers();
  void assign_duties();
  /// Marks the failed followers as replaced, and ends that when this node can afford their catch-up.
  void update_replacements();
  bool is_healthy(const Follower& follower) const;
  bool has_all_entries(const Follower& follower) const;
  /// Returns the last entry that the leader and all healthy holders have synced.
  LogIndex find_held_index() const;
  bool should_substitute(const Follower& follower) const;
  /// Starts or stops sending entries to each follower, as its duty and the holders' state require.
  void update_modes();
  void send_skip(Follower& follower);

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  const Placement& placement_;
  /// With standbys, in the order of their preference as holders.
  std::vector<Follower> followers_;
  /// The Placement::version of that order.
  std::optional<uint32_t> sorted_version_;
  /// As of the last tick: the leader and the holders have enough copies of all retained entries.
  bool has_all_copies_ = false;
  Instant third_head_end_time_;
  HolderTimer holder_timer_;
  uint32_t last_round_ = 0;
  /// As of the last tick: the responsive followers form no quorum.
  bool is_isolated_ = false;
};

}  // namespace tracksplit
