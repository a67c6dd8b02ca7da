#pragma once

#include <functional>
#include <random>

#include "channel/budget/work_budget.h"
#include "channel/replication/log_store.h"
#include "channel/replication/quorum.h"
#include "channel/replication/replication_timing.h"
#include "channel/replication/transfer_slots.h"
#include "protocol/peer/replication_messages.h"

namespace tracksplit {

struct PeerState {
  bool is_up = false;
  /// The peer is up, but has missed a heartbeat, does not hear this node or cannot reply.
  bool is_suspected = false;
  bool is_lost = false;
  /// The peer's own link to this node, which carries its replies, is up too.
  bool can_reply = true;
  /// Bytes in the send queue of its link.
  size_t queued_size = 0;
};

using ReplicaMessage =
    std::variant<Append, AppendReply, VoteRequest, VoteReply, TakeLeadership, RecoveryQuery, RecoveryAnswer,
                 RecoveryFetch, RecoveryEntries, HistoryRequest, Seal, SealAnswer>;

/// Bytes of entries per message.
inline constexpr size_t replication_chunk_size = 512 * 1024;

/// Asks for a chunk of entries that may be on disk. The result goes to Replica::handle_read.
struct LogRead {
  enum class Purpose : uint8_t { catch_up, recovery };

  Purpose purpose = Purpose::catch_up;
  NodeId peer = NodeId::none;
  /// Identifies the follower's round, or is the nonce of the recovery.
  uint64_t token = 0;
  LogIndex first_index{};
  ReadPriority priority = ReadPriority::urgent;
};

/// What a call to a replica asks its owner to do. The writes wait in its ReplicaLog.
struct ReplicaEffects {
  /// Any of them may be lost.
  std::vector<std::pair<NodeId, ReplicaMessage>> messages;
  std::vector<LogRead> reads;
  /// A follower does not receive the entries that are being written, so they will be read again.
  bool expects_reads = false;
  /// Commits have waited long for these followers, whose links may be full.
  std::vector<NodeId> awaited_followers;
};

/// All that the replicas of one node know of the outside world, and all that they do to it. Their owner
/// updates the inputs before each call, and takes the effects after it.
struct ReplicaEnvironment {
  NodeId self = NodeId::none;
  /// See NodeEntry::boot_id.
  uint64_t boot_id = 0;
  ReplicationTiming timing;
  std::function<PeerState(NodeId)> get_peer_state;
  /// See NodeEntry::is_avoided. Such a node yields to another candidate.
  std::function<bool(NodeId)> is_avoided = [](NodeId) { return false; };
  /// Of a peer's zone and machine, how many this node shares.
  std::function<int(NodeId)> count_shared_domains = [](NodeId) { return 0; };
  /// Does not advance while the node is stalled, so that its own pause causes no timeout of a peer.
  Instant now;
  /// LinkPool::get_network_delay().
  Duration network_delay{};
  bool is_store_congested = false;
  bool is_low_on_space = false;
  bool is_draining = false;
  /// A zone is silent, or has returned recently. See Backfill::is_deferred.
  bool is_in_zone_outage = false;
  /// The roles of which this node, although it can replicate, has lost most nodes.
  CutOffMask cut_off_mask = 0;
  /// Also the losses that other nodes may be about to notice. These make this node give up no leadership.
  CutOffMask suspected_cut_off_mask = 0;
  ReplicaEffects effects;
  TransferSlots transfer_slots;
  WorkBudget work_budget;
  Instant head_copy_end_time;
  std::mt19937_64 generate_random;
  /// The campaigns that began with a pre-vote; most are false alarms.
  uint64_t pre_vote_count = 0;
  /// How often a standby began to get entries.
  uint64_t substitution_count = 0;

  bool is_up(NodeId peer) const { return get_peer_state(peer).is_up; }
  bool is_responsive(NodeId peer) const {
    const PeerState state = get_peer_state(peer);
    return state.is_up && !state.is_suspected;
  }
  /// History transfers pause while this is true, because the head of a log restores a quorum.
  bool is_copying_head() const { return now < head_copy_end_time; }
  void extend_head_copy() { head_copy_end_time = now + timing.get_heartbeat_interval(); }
  bool is_lost(NodeId node) const { return node != self && get_peer_state(node).is_lost; }
  template <class Predicate>
  bool is_quorum(const Membership& membership, Predicate is_counted) const {
    return tracksplit::is_quorum(membership, is_counted, [this](NodeId node) { return is_lost(node); });
  }
  /// This node is a quorum by itself, because the other one of two voters is lost.
  bool is_sole_voter(const Membership& membership) const {
    return is_quorum(membership, [this](NodeId node) { return node == self; });
  }
  template <class Message>
  void send(NodeId peer, Message&& message) {
    effects.messages.emplace_back(peer, std::forward<Message>(message));
  }
};

}  // namespace tracksplit
