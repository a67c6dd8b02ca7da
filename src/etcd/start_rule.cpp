#include "etcd/start_rule.h"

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

}  // namespace

bool is_left_out_of_majority(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  return can_resume(self) &&
         std::ranges::count(peers, MemberPhase::voting, &MemberStatus::phase) >= compute_majority(peers);
}

StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  if (std::ranges::count(peers, MemberPhase::joining, &MemberStatus::phase) != 0) return StartAction::wait;
  if (is_empty(self)) {
    const bool is_first = std::ranges::all_of(
        peers, [&](const MemberStatus& peer) { return is_empty(peer) && precedes(self, peer); });
    return is_first ? StartAction::bootstrap : StartAction::wait;
  }
  const ptrdiff_t majority = compute_majority(peers);
  const ptrdiff_t voting_count = std::ranges::count(peers, MemberPhase::voting, &MemberStatus::phase);
  const ptrdiff_t resumable_count = std::ranges::count_if(peers, can_resume);
  if (self.phase == MemberPhase::voting) {
    // The caller stops etcd and decides again, so that its position takes part in the comparison.
    return 1 + voting_count + resumable_count < majority ? StartAction::force_new_cluster : StartAction::wait;
  }
  const bool is_next = can_resume(self) && std::ranges::none_of(peers, [&](const MemberStatus& peer) {
                         return can_resume(peer) && precedes(peer, self);
                       });
  if (!is_next) return StartAction::wait;
  if (1 + voting_count + resumable_count < majority) {
    return voting_count == 0 ? StartAction::force_new_cluster : StartAction::wait;
  }
  // The first quorum is exactly a majority and contains the most current log, whose holder wins the election.
  return voting_count < majority ? StartAction::resume : StartAction::wait;
}

}  // namespace tracksplit
