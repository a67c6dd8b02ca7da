#include "adapters/etcd/start_rule.h"

#include <algorithm>
#include <tuple>

namespace tracksplit {
namespace {

size_t count_waiting_members(const std::vector<MemberStatus>& members) {
  return std::ranges::count(members, MemberPhase::waiting, &MemberStatus::phase);
}

}  // namespace

StartAction choose_start_action(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  // The etcd that reads a disk has the id of its old member, so no other member of that cluster may run.
  if (count_waiting_members(peers) != peers.size()) return StartAction::wait;
  if (self.disk_revision == MemberStatus::unknown_revision) return StartAction::read_disk;
  // A damaged disk may hold a write that only a minority has besides, and a new cluster would erase it.
  const auto has_data = [](const MemberStatus& member) { return member.disk_revision > 0; };
  const size_t readable_count = std::ranges::count_if(peers, has_data) + (has_data(self) ? 1 : 0);
  if (std::ranges::any_of(peers, &MemberStatus::is_disk_damaged) &&
      readable_count < compute_member_majority(peers.size() + 1))
    return StartAction::wait;
  const auto lacks_term = [&](const MemberStatus& member) {
    return has_data(member) && member.disk_term == 0;
  };
  const bool compares_terms = !lacks_term(self) && std::ranges::none_of(peers, lacks_term);
  const bool has_latest_disk = std::ranges::all_of(peers, [&](const MemberStatus& peer) {
    if (peer.disk_revision == MemberStatus::unknown_revision) return false;
    if (compares_terms && self.disk_term != peer.disk_term) return self.disk_term > peer.disk_term;
    return self.disk_revision != peer.disk_revision ? self.disk_revision > peer.disk_revision
                                                    : self.name < peer.name;
  });
  return has_latest_disk && !self.is_disk_damaged ? StartAction::bootstrap : StartAction::wait;
}

bool has_joining_member(const std::vector<MemberStatus>& members) {
  return std::ranges::count(members, MemberPhase::joining, &MemberStatus::phase) != 0;
}

bool is_next_to_join(const MemberStatus& self, const std::vector<MemberStatus>& peers) {
  return std::ranges::none_of(peers, [&](const MemberStatus& peer) {
    return peer.phase == MemberPhase::waiting &&
           std::tie(peer.failed_attempt_count, peer.name) < std::tie(self.failed_attempt_count, self.name);
  });
}

bool should_stop_member(const MemberStatus& self, const std::vector<MemberStatus>& peers, bool is_stalled) {
  const size_t member_count = peers.size() + 1;
  const size_t waiting_count = count_waiting_members(peers);
  if (self.is_serving && member_count - waiting_count < compute_member_majority(member_count)) return true;
  return is_stalled && waiting_count != 0;
}

}  // namespace tracksplit
