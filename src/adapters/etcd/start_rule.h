#pragma once

// When a stopped etcd member may vote again. A disk that was erased or rolled back cannot be detected
// locally, and two such members would form a quorum that has lost acknowledged writes. So a member rejoins a
// working cluster as a new learner, and after an outage the members start on their own disks in the order of
// their logs. That relies on their memberships agreeing. Where they may not, all members stop, and the most
// current one founds the cluster again.

#include <string>
#include <vector>

#include "adapters/etcd/log_position.h"

namespace tracksplit {

enum class MemberPhase : uint8_t {
  /// etcd is stopped.
  waiting,
  /// etcd runs as a learner.
  joining,
  voting,
  /// etcd runs as the only voter of a new cluster, which the others join as learners.
  bootstrapping,
};

/// What each coordinator tells the others about its member.
struct MemberStatus {
  std::string name;
  MemberPhase phase = MemberPhase::waiting;
  /// While waiting: the end of its log, or zero if the disk holds no voter's log.
  LogPosition position;
  /// etcd exits on this disk again and again.
  bool has_failed = false;
  /// The membership on this disk has had no quorum since the member last started, or lets it lead alone.
  bool is_membership_unconfirmed = false;
  std::string client_address;
};

enum class StartAction : uint8_t {
  wait,
  /// Create a cluster with this member alone; the others then join it.
  bootstrap,
  /// Start as a voter on the existing disk.
  resume,
  /// Commit the whole log of the existing disk, and start on it as the only member.
  force_new_cluster,
};

/// Decides for `self`, which is waiting, while no member has a quorum. `peers` must hold the status of every
/// other coordinator: one that is unreachable may have the only copy of a write.
StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers);

/// Whether `self`, which runs without a quorum, must stop so that its log takes part in the comparison.
/// `is_stalled` says that the members have had enough time for an election.
bool should_stop_member(const MemberStatus& self, const std::vector<MemberStatus>& peers, bool is_stalled);

}  // namespace tracksplit
