#pragma once

#include <vector>

#include "channel/replication/replica_environment.h"
#include "channel/replication/replica_log.h"

namespace tracksplit {

/// The leader's side of replication for one term: what each follower has, and what to send it next.
class Replicator {
 public:
  /// Construct it before the term's first entry is appended.
  Replicator(ReplicaEnvironment& environment, ReplicaLog& log);

  /// Follows the log's current membership.
  void update_followers();
  void send_new_entries();
  void handle_tick();
  void handle_reply(NodeId peer, const AppendReply& reply);
  void handle_read(const LogRead& read, LogSuffix suffix);
  /// `peer` may have lost messages or entries, so its position must be found again.
  void restart_follower(NodeId peer);

  void prefetch_members() const { prefetch_elements(followers_); }

  LogIndex get_synced_index(NodeId peer) const;
  /// Returns the highest index that two members have synced, counting the leader and the learners.
  LogIndex compute_two_disk_index(LogIndex own_synced_index) const;
  /// `peer` receives each entry as it is appended, and has synced nearly all of them.
  bool is_caught_up(NodeId peer) const;
  /// `peer` could lead, whatever roles it is cut off from.
  bool is_ready_to_lead(NodeId peer) const;
  /// `peer` is ready to lead, and is cut off from no role that this leader reaches.
  bool can_take_leadership(NodeId peer) const;
  /// `peer` is sent each entry as it is appended, however many are still on their way.
  bool can_lead_after_queued_entries(NodeId peer) const;
  CutOffMask get_cut_off_mask(NodeId peer) const { return find_follower(peer)->cut_off_mask; }
  /// `peer` is caught up, may vote, and holds the history.
  bool is_complete(NodeId peer) const;

 private:
  enum class Mode : uint8_t {
    /// Only empty appends are sent, until the follower reports its position.
    probing,
    /// One chunk of the head at a time, or two if commits wait for them. The follower fetches older entries
    /// by itself.
    catching_up,
    streaming,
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
    /// As of the last tick: no quorum is caught up without this follower.
    bool is_needed = true;
    bool is_reading = false;
    Instant last_send_time;
    std::shared_ptr<void> catch_up_slot;
    /// See WorkBudget::try_send_head.
    std::shared_ptr<Instant> head_chunk_time;
    Transfer transfer = Transfer::head;
    /// The next chunk is read once this index is synced, and the one after it once last_chunk_index is.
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

  ReplicaEnvironment& environment_;
  ReplicaLog& log_;
  std::vector<Follower> followers_;
  uint32_t last_round_ = 0;
  /// As of the last tick: the responsive followers form no quorum.
  bool is_isolated_ = false;
};

}  // namespace tracksplit
