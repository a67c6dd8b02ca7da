#pragma once

// When an etcd member may vote. A member cannot tell that its disk was erased or rolled back, and two such
// members would form a quorum that has lost acknowledged writes. So a stopped member never votes on its old
// disk again:
// - While the others have a quorum, it joins them as a new learner.
// - Otherwise all members stop, and each reads the revision of its own disk. The one with the highest
//   revision bootstraps a new cluster with its metadata, and the others join that. If a disk is
//   unreadable, that needs a majority of disks that have data.

#include <cstdint>
#include <string>
#include <vector>

namespace tracksplit {

enum class MemberPhase : uint8_t {
  /// The member is in no cluster.
  waiting,
  /// The member is a learner, or is about to add itself as one.
  joining,
  voting,
  /// The member copies its metadata into a new cluster.
  bootstrapping,
};

/// What each coordinator tells the others about its member.
struct MemberStatus {
  static constexpr int64_t unknown_revision = -1;

  std::string name;
  MemberPhase phase = MemberPhase::waiting;
  /// While waiting: the revision of the leader record on its disk, or zero if there is none.
  int64_t disk_revision = unknown_revision;
  /// The disk has been a voter's, but etcd cannot open it, or there is no space for the copy that it opens.
  bool is_disk_damaged = false;
  /// The member votes in a cluster that a majority of the coordinators has joined.
  bool is_serving = false;
  std::string client_address;
  /// Since it last served.
  int failed_attempt_count = 0;
  /// For a disk of version 0.1.0, the Raft term of its last entry; otherwise zero. Its `disk_revision` counts
  /// entries that may not be committed, so among such disks a later term wins, as in an election.
  uint64_t disk_term = 0;
};

enum class StartAction : uint8_t { wait, read_disk, bootstrap };

constexpr size_t compute_member_majority(size_t member_count) { return member_count / 2 + 1; }

/// Decides for `self`, which is in no cluster, while no member has a quorum. `peers` must hold the status of
/// every other coordinator: one that is unreachable may have the only copy of a write.
StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers);

bool has_joining_member(const std::vector<MemberStatus>& members);

/// Whether `self` precedes every waiting peer. etcd allows one learner at a time, and a member that cannot
/// catch up must not block the others, so the order is by `failed_attempt_count` and then by name.
bool is_next_to_join(const MemberStatus& self, const std::vector<MemberStatus>& peers);

/// Whether `self`, a voter without a quorum, must stop so that the disks can be compared. `is_stalled` says
/// that the members have had enough time for an election. Stopping is always safe.
bool should_stop_member(const MemberStatus& self, const std::vector<MemberStatus>& peers, bool is_stalled);

}  // namespace tracksplit
