#include "adapters/etcd/start_rule.h"

#include <algorithm>

namespace tracksplit {
namespace {

bool is_empty(const MemberStatus& member) {
  return member.phase == MemberPhase::waiting && member.position == LogPosition{};
}

bool can_resume(const MemberStatus& member) {
  return member.phase == MemberPhase::waiting && !is_empty(member) && !member.has_failed;
}

bool precedes(const MemberStatus& first, const MemberStatus& second) {
  return first.position != second.position ? first.position > second.position : first.name < second.name;
}

ptrdiff_t compute_majority(const std::vector<MemberStatus>& peers) { return (std::ssize(peers) + 1) / 2 + 1; }

ptrdiff_t count_in_phase(const std::vector<MemberStatus>& peers, MemberPhase phase) {
  return std::ranges::count(peers, phase, &MemberStatus::phase);
}

bool is_unsafe_to_resume(const MemberStatus& member) {
  return can_resume(member) && member.is_membership_unconfirmed;
}

/// Whether resuming members on their disks cannot give a quorum, or could give one with an old log.
bool needs_new_cluster(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  const ptrdiff_t disk_count =
      1 + count_in_phase(peers, MemberPhase::voting) + std::ranges::count_if(peers, can_resume);
  return disk_count < compute_majority(peers) || is_unsafe_to_resume(self) ||
         std::ranges::any_of(peers, is_unsafe_to_resume);
}

}  // namespace

StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  if (count_in_phase(peers, MemberPhase::joining) + count_in_phase(peers, MemberPhase::bootstrapping) != 0)
    return StartAction::wait;
  if (is_empty(self)) {
    const bool is_first = std::ranges::all_of(
        peers, [&](const MemberStatus& peer) { return is_empty(peer) && precedes(self, peer); });
    return is_first ? StartAction::bootstrap : StartAction::wait;
  }
  const bool is_next = can_resume(self) && std::ranges::none_of(peers, [&](const MemberStatus& peer) {
                         return can_resume(peer) && precedes(peer, self);
                       });
  if (!is_next) return StartAction::wait;
  const ptrdiff_t voting_count = count_in_phase(peers, MemberPhase::voting);
  if (needs_new_cluster(self, peers))
    return voting_count == 0 ? StartAction::force_new_cluster : StartAction::wait;
  // The first quorum is exactly a majority and contains the most current log, whose holder wins the election.
  return voting_count < compute_majority(peers) ? StartAction::resume : StartAction::wait;
}

bool should_stop_member(const MemberStatus& self, const std::vector<MemberStatus>& peers, bool is_stalled) {
  if (count_in_phase(peers, MemberPhase::joining) != 0) return false;
  if (is_stalled && (self.is_membership_unconfirmed || count_in_phase(peers, MemberPhase::waiting) != 0))
    return true;
  return self.phase == MemberPhase::voting && needs_new_cluster(self, peers);
}

}  // namespace tracksplit
