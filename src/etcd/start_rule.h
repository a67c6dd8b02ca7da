#pragma once

// When a stopped etcd member may vote again. A disk that was erased or rolled back cannot be detected
// locally, and two such members would form a quorum that has lost acknowledged writes. So a member rejoins a
// working cluster as a new learner, and after an outage the members start on their own disks in the order of
// their logs.

#include <string>
#include <vector>

#include "etcd/log_position.h"

namespace tracksplit {

enum class MemberPhase : uint8_t {
  /// etcd is stopped.
  waiting,
  /// etcd runs as a learner.
  joining,
  voting,
};

/// What each coordinator tells the others about its member.
struct MemberStatus {
  std::string name;
  MemberPhase phase = MemberPhase::waiting;
  /// While waiting: the end of its log, or zero if the disk holds no voter's log.
  LogPosition position;
  /// etcd exits on this disk again and again.
  bool has_failed = false;
  std::string client_address;
};

enum class StartAction : uint8_t {
  wait,
  /// Create a cluster with this member alone; the others then join it.
  bootstrap,
  /// Start as a voter on the existing disk.
  resume,
  /// Too few disks remain for a quorum: start on the existing disk as the only member.
  force_new_cluster,
};

/// Decides for `self`, which is waiting or voting, while no member has a quorum. `peers` must hold the status
/// of every other coordinator: one that is unreachable may have the only copy of a write.
StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers);

/// Whether `self` could resume but is left out, because a majority with more current logs has resumed. That
/// majority may never reach a quorum: etcd does not sync its commit index, so after an outage that closely
/// follows a membership change, its members can restart with memberships that lack each other.
bool is_left_out_of_majority(const MemberStatus& self, const std::vector<MemberStatus>& peers);

}  // namespace tracksplit
