#pragma once

// Messages between the replicas of a channel log. Each merger sends on the link that it dialed.

#include "protocol/stored/encoded_entries.h"

namespace tracksplit {

/// Entries that follow `previous` in the sender's log.
struct LogSuffix {
  EntryId previous;
  /// Set if `previous` is committed and a committed checkpoint needs no entry up to it, so that a replica
  /// without that entry can start from it.
  std::optional<Membership> base_membership;
  EncodedEntries entries;
};

/// What a follower does about the entries before those that its leader sends.
enum class ReplicaDuty : uint8_t {
  /// It fetches those that it lacks.
  holder,
  /// It keeps those that it has.
  substitute,
  /// Two holders have synced all entries up to `suffix.previous`, so it deletes them.
  standby,
  /// It fetches only the head, because no ring could replay the last seconds after a takeover.
  head_holder,
};

struct Append {
  static constexpr MessageType type = 500;
  ChannelId channel = ChannelId::none;
  Term term{};
  /// Increases whenever the leader rewinds, so that it can ignore the replies to earlier appends.
  uint32_t round = 0;
  LogIndex commit_index{};
  /// The other voters that are caught up form no quorum, so the receiver must not finish a drain.
  bool is_receiver_needed = true;
  LogSuffix suffix;
  /// The sender hears no quorum. If this arrives nevertheless, it may be able to send but not to receive.
  bool is_sender_isolated = false;
  ReplicaDuty duty = ReplicaDuty::holder;
};

enum class AppendStatus : uint8_t {
  /// The log equals the leader's, and is synced, up to `position.index`.
  synced,
  /// `position` is the last entry that may match.
  mismatch,
  /// The node has no replica yet, is recovering, or cannot write.
  not_ready,
};

/// The roles that a merger is cut off from. Bit 2 * role: it lacks most of that role's nodes; the next: all.
using CutOffMask = uint16_t;

struct AppendReply {
  static constexpr MessageType type = 501;
  static constexpr size_t base_field_count = 9;
  ChannelId channel = ChannelId::none;
  Term term{};
  uint32_t round = 0;
  AppendStatus status = AppendStatus::not_ready;
  bool can_lead = false;
  EntryId position;
  /// The replica may vote, and has synced all retained history that still exists.
  bool is_complete = false;
  /// The replica has entries, and the channel's state can be rebuilt from them.
  bool has_head = false;
  /// Live entries wait for the sender's event loop or disk.
  bool is_busy = false;
  /// Nonzero if nothing but this makes `can_lead` false.
  CutOffMask cut_off_mask = 0;
};

struct VoteRequest {
  static constexpr MessageType type = 502;
  ChannelId channel = ChannelId::none;
  Term term{};
  /// A pre-vote changes no state, so a replica that cannot win does not disturb a working leader.
  bool is_pre_vote = false;
  EntryId last_entry;
};

struct VoteReply {
  static constexpr MessageType type = 503;
  ChannelId channel = ChannelId::none;
  /// The requested term if granted, otherwise the voter's term.
  Term term{};
  bool is_pre_vote = false;
  bool is_granted = false;
};

/// The leader of `term` has resigned in favor of the receiver, which already has all its entries.
struct TakeLeadership {
  static constexpr MessageType type = 504;
  ChannelId channel = ChannelId::none;
  Term term{};
};

struct RecoveryQuery {
  static constexpr MessageType type = 505;
  ChannelId channel = ChannelId::none;
  uint64_t nonce = 0;
};

struct RecoveryAnswer {
  static constexpr MessageType type = 506;
  ChannelId channel = ChannelId::none;
  uint64_t nonce = 0;
  Term term{};
  /// False while the sender's own disk may still be out of date.
  bool is_recovered = false;
  EntryId last_entry;
  Membership membership;
  /// The sender's ReplicaState::created_placement_version.
  uint32_t created_placement_version = 0;
};

/// Copies a more current log while there is no leader to send it.
struct RecoveryFetch {
  static constexpr MessageType type = 507;
  ChannelId channel = ChannelId::none;
  uint64_t nonce = 0;
  /// The last entry of the requester that may match.
  EntryId position;
};

/// Without a nonce, it answers a pre-vote.
struct RecoveryEntries {
  static constexpr MessageType type = 508;
  ChannelId channel = ChannelId::none;
  uint64_t nonce = 0;
  Term term{};
  EntryId last_entry;
  LogSuffix suffix;
};

/// From a recovery leader to every holder of the log, which adopts `term`, the first of the new generation.
struct Seal {
  static constexpr MessageType type = 511;
  ChannelId channel = ChannelId::none;
  Term term{};
  /// Above zero, it asks for a confirmation, which waits until the term is synced.
  uint32_t round = 0;
};

/// A voter of the new generation also sends it unasked, once it can follow the recovery leader.
struct SealAnswer {
  static constexpr MessageType type = 512;
  ChannelId channel = ChannelId::none;
  Term term{};
  uint32_t round = 0;
  /// See NodeEntry::boot_id.
  uint64_t boot_id = 0;
  bool has_replica = false;
  /// The numbers of the generations of which the sender has forgotten nothing.
  std::vector<uint32_t> trusted_generations;
  EntryId last_entry;
  EntryId committed_entry;
  Membership membership;
  /// The channel's state can be rebuilt from this log.
  bool has_head = false;
  bool has_stream_end = false;
  /// Otherwise a power loss could erase `term`, and an answer to a confirmation is repeated after the sync.
  bool is_synced = false;
};

/// Asks any replica for the entries that end with `last_entry`, which is committed.
struct HistoryRequest {
  static constexpr MessageType type = 509;
  ChannelId channel = ChannelId::none;
  EntryId last_entry;
  /// The sender leads, so viewers may be waiting.
  bool is_urgent = false;
  /// The share of a whole chunk that the reply should have.
  float chunk_share = 1;
};

struct HistoryReply {
  static constexpr MessageType type = 510;
  ChannelId channel = ChannelId::none;
  EntryId last_entry;
  /// The sender holds `last_entry`. If `entries` is empty nevertheless, it cannot send them now.
  bool has_entry = false;
  /// Retention has expired the entries up to this index.
  LogIndex expired_index{};
  /// How long the sender has known `last_entry` as committed, so that retention does not start over.
  Duration commit_age{};
  /// Precedes `entries`.
  LogBase base;
  EncodedEntries entries;
};

/// Precedes the answer to a RecoveryQuery or a VoteRequest, for a channel with a delay. The receiver may soon
/// serve units whose ingest it cannot measure any more.
struct RelayedClocks {
  static constexpr MessageType type = 520;
  /// Each clock has at least reached its reading.
  std::vector<ClockReading> readings;
};

}  // namespace tracksplit
